# `keep_on_disconnect` on a client that had armed nothing disarmed a dead client's switch

**Cause.** Such a client had not asked whether the venue has a switch for each client, so it sent the plain form, which disarms them all.

**Fix.** It asks first. It still sent the plain form to a venue that did not answer the question in time, which was [a second bug](silence-disarmed-all.md).

**Test.** `a_client_that_armed_nothing_disarms_no_dead_ones_switch`, in both SDKs. Neither was run without the fix. The independent test that
found it, with the Python SDK, fails without the fix and passes with it.
