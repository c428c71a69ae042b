# A cancel expired at a gateway that could not reach the workers, while two others were well

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** The gateway saw blocks and answered pings. Cancels took 7 to 9 s, or expired.
- **Cause:** After `InDoubt`, the next copy went to the same gateway.
- **Fix:** It goes to another, which is dialled if need be. If that delivers and the first has delivered nothing since,
  the first is left.
- **Cost:** Such a copy waits up to 2 s for another gateway, and the second connection is kept for a minute.
- **Test:** In both SDKs' scripted tests, `a_copy_in_doubt_is_followed_by_one_at_another_gateway`.
