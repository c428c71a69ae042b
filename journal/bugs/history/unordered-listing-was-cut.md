# A store that lists out of order seemed to lack files

- **Found by:** a reading of the code, by a model that had not written it.
- **How it showed:** Only against a mock. `backup --from` would have stopped at the first name of another kind.
- **Cause:** Listings ended at the first name beyond their range.
- **Fix:** A listing that is seen to be out of order is read to its end, and sorted. Also, a 404 for a deletion counts as
  done.
- **Cost:** Such a store is listed whole each time.
- **Test:** `a_store_that_lists_out_of_order_hides_no_file`, `a_file_that_is_gone_already_counts_as_deleted`.
