# One holder's retries of old keys got another's refused

- **Who found it:** an independent test of the gateway, by a model that had not written it.
- **How it showed:** `Unavailable` after 2 s, up to 8 s after the first holder had left.
- **Cause:** look-ups in the archive had one queue for each gateway, with no expiry, and each may read a whole block.
- **Fix:** holders take turns, two keys at a time, and a look-up is dropped once its gateway no longer waits.
- **Cost:** more and smaller errands for the thread that reads the archive.
- **Test:** `one_holders_old_keys_do_not_keep_anothers_waiting` of the executor.
