# The `Goodbye` after a logout had none of the documented prefixes

- **Who found it:** an independent test of the gateway, and a check of clients' records, by models that had not written it.
- **How it showed:** the reason began with `logged out:`, so a client that follows the protocol could not tell what to do.
- **Cause:** the two reasons were added without the list in mind.
- **Fix:** they begin with `unavailable: logged out:`. A client connects again, and learns at login which keys still work.
- **Cost:** none.
- **Test:** `a_key_that_was_revoked_while_the_executor_failed_is_logged_out_by_the_next` of the gateway.
