# A cancel of over 200 names said `Swept(0)` when it had removed 200 orders

- **Found by:** an independent reading of the tests that a fix had changed, by a model that had not written them.
- **How it showed:** The tests of that case had been changed to expect 0.
- **Cause:** The names that do not fit go first, under keys of their own. Their counts were dropped when the SDKs stopped translating outcomes.
- **Fix:** All three SDKs add them up again. `fate(key)` still counts only the last message, and the manual says so.
- **Test:** `names_that_do_not_fit_are_cancelled_before_the_callers_key_is_sent`, and the shared scenario of that name.
- **Cost:** None.
