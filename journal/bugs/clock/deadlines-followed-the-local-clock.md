# `--within-ms` and the SDKs' time were out by up to 500 ms

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** On a host 400 ms behind, prompt orders were rejected as late. On one ahead, late ones ran.
- **Cause:** `now` gave the local clock within the tolerance that is meant for the order of keys.
- **Fix:** `now` stays within the measured bounds of the venue's clock. The command line dates its keys by it.
- **Cost:** On a host whose clock is out, the command line's keys and an SDK's differ by that much.
- **Test:** `the_time_is_the_venues_when_the_local_clock_is_a_little_out_or_the_venues_is_set_back`, in both SDKs.
