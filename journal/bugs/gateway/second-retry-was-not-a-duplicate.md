# A second retry was not marked as a duplicate

- **Found by:** an independent check of clients' records, by a model that had not written the code.
- **How it showed:** A key that had run was sent twice more at another gateway. 85 of 600 such retries were not marked.
- **Cause:** The look-up for the first retry settled both, and the second was taken for the copy that had run.
- **Fix:** A look-up marks every copy that came after a known retry.
- **Cost:** None.
- **Test:** `a_look_up_for_one_retry_marks_the_next_as_a_duplicate_too`.
