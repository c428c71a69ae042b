# The JSON API called a market unknown just after it had told of its listing

- **How it showed:** Once, on a busy machine, a live test of the Python SDK listed a market, and its subscription to the book
  was refused with "there is no market".
- **Cause, by reading:** The API fetches the markets on a connection of its own, which waited only for the published blocks. A
  listing's outcome comes before its block is published. The run kept no log, so a move to another gateway is not ruled out.
- **Fix:** A fetch also waits for the block of the newest listing that the API has passed on.
- **Test:** `a_market_is_looked_for_in_the_block_that_its_listing_has_named`.
