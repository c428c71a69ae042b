# `cancelByCloid` succeeded, and the pair's stop-loss still sold

- **Who found it:** An independent test of the clients, by a model that had not written them. No release had the bug.
- **How it showed:** ccxt gave one cloid to both exits of a `positionTpsl`. `cancelByCloid` said `success` and `orderStatus` said
  `canceled`, but the stop-loss stayed, and closed the position. A bot with no reply has no other name for it.
- **Cause:** [An earlier fix](group-with-one-cloid.md) left the cloid off the second exit, since no two orders of a link could share one.
  A bracket's exits end with its entry, but a pair only comes apart.
- **Fix:** Under rules 5 a link's order may have its pair's label, so one cancel ends both, or stops them on their way. A modify by that
  cloid moves the exit of its own kind, and a rejected exit does not hide the other from `orderStatus`. Having the gateway cancel the
  second would have needed a read before every cancel, and would not have been one event.
- **Test:** `fixes::orders::pair_shares_label` in the engine's tests, and three in `tests/hyperliquid/test_triggers.py`, from
  `test_ccxt_places_a_group_that_has_one_cloid_and_only_once` on.
- **Cost:** A switch of rules 5. Until `finalize` the second exit is rejected, as in 0.4.0.
