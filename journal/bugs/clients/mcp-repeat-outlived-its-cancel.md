# A repeated MCP call ran after its cancel, or over 10 s after it was made

- **Found by:** an independent test of budgets and MCP, by a model that had not written them.
- **How it showed:** A client called `place` twice with one id, and then `cancel`. The first call was stopped, and the second filled. With the workers paused,
  the second ran 15 s after it was called.
- **Cause:** Calls with one id take turns, and a call made its keys only once it had its turn.
- **Fix:** It makes them first, so they are older than any later cancel's, and expire 10 s after the call.
- **Test:** `test_a_repeat_that_waits_is_stopped_by_a_later_cancel`.
- **Cost:** None.
