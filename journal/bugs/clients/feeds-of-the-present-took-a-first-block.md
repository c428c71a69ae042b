# `watch --from` an old block gave the present for tickers, depth and margin

- **Found by:** an independent test that played a firm's back office, by a model that had not written the code.
- **How it showed:** Asked for block 31, the three feeds began at 136, 138 and 142, with no error.
- **Cause:** They are read from the present state. The manual and the command offered `from` for every topic.
- **Fix:** The command refuses `--from` for them. The manual, the JSON API's reference and the Rust SDK say that these topics have no
  past, and what `from` means for them. The Python SDK never offered it.
- **Not chosen:** A refusal at the gateway. The protocol tells every client to resume from its last height plus 1, so a gateway cannot
  tell a request for the past from a client that is back after an outage. Release 0.5.0's SDKs would fail for good after any gap.
- **Test:** `a_feed_of_the_present_is_not_offered_from_an_old_block`.
