# With nearly full disks, a mass quote was called malformed and pulled nothing

- **Who found it:** An independent check of clients' records, by a model that had not written the venue.
- **How it showed:** Beyond five a second, mass quotes got "only the venue may set cancels_only", and the old quotes stayed on the
  book.
- **Cause:** The gateway cut the quote down to its cancels, and then checked its shape as if the client had.
- **Fix:** The shape is checked first.
- **Test:** `while_the_disks_are_nearly_full_further_mass_quotes_go_on_as_pulls`.
- **Cost:** None.
