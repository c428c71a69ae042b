# `trace` said that nothing had held a cancel up when it could not know

- **Found by:** a review of the known issues, by a model that had not written the code.
- **How it showed:** A stall of under 30 ms, and time behind the same connection's earlier messages, both read as "no".
- **Cause:** A block records only the wait that the ledger of shares gives credit for.
- **Fix:** `trace` says what is not recorded, and that a cancel which lost by 30 ms or less may have come first.
- **Test:** `the_customer_is_blamed_only_if_no_stall_can_explain_the_delay`.
- **Cost:** It clears the venue less often.

Recording the wait itself would be better. It needs a second field in every entry of every batch, since the first would give a flood credit for its own backlog, and the gateway has only an estimate to put there.
