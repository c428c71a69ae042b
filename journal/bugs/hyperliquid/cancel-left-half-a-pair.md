# `cancelByCloid` succeeded, and the pair's stop-loss still sold

- **Who found it:** An independent test of the clients, by a model that had not written them. No release had the bug.
- **How it showed:** ccxt gave one cloid to both exits of a `positionTpsl`. `cancelByCloid` said `success` and `orderStatus` said
  `canceled`, but the stop-loss stayed, and closed the position. A bot with no reply has no other name for it.
- **Cause:** [An earlier fix](group-with-one-cloid.md) left the cloid off the second exit, since no two orders of a link could share one.
  A bracket's exits end with its entry, but a pair only comes apart.
- **Tried:** Both exits kept the cloid. An independent test showed that a modify by it could then replace the stop-loss, once the
  take-profit was gone, and that `orderStatus` hid the exit that had sold. Having the gateway cancel the second exit would need a read
  before every cancel. Ending any pair that has no label would take the stop-loss of a trader who named only the take-profit.
- **Fix:** The second exit's label is the cloid and a `+`, which clients are not shown. Under rules 5 a link's cancel by label ends that
  order too. So the cloid still names one order, and a modify that is turned down cancels only that. A second test found that
  a bracket's exits lacked the `+` even where their entry lacked the cloid, and that a pair could be placed by half while only the label
  with the `+` was taken. Both are mended.
- **Test:** `fixes::orders::cancel_ends_companion` in the engine's tests, and four in `tests/hyperliquid/test_triggers.py`, from
  `test_ccxt_places_a_group_that_has_one_cloid_and_only_once` on.
- **Cost:** A switch of rules 5, and one more look-up in a link's cancel by label.
