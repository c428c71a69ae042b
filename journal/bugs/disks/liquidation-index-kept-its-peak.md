# The index of liquidation prices kept the memory of every market's peak

- **Found by:** [a profile of a long run](../../what-memory-grows.md).
- **How it showed:** When 8,000 accounts moved from market to market, each position that stayed open cost 1,362 bytes.
- **Cause:** A market's heaps never shrank, and its tree of sizes dropped a node only when that was empty.
- **Fix:** A heap that is a quarter full is halved, and a node that is a quarter full joins its neighbour. Such a position costs 247
  bytes. No answer depends on either's shape, so no hash changes.
- **Cost:** A comparison or two when a position closes.
- **Test:** `a_crowd_that_moves_from_market_to_market_leaves_only_its_open_positions_behind`.
