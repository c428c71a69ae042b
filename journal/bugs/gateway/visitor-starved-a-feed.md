# One visitor's replays kept a trader's feed from resuming

- **Who found it:** an independent test of the gateway, by a model that had not written it.
- **How it showed:** no update for 20 s, until the visitor left.
- **Cause:** the gateway fetched only for the 32 newest heights that anybody waited for.
- **Fix:** after those who follow the present, holders take turns at old blocks, and all visitors count as one. A block
  that does not come gives its turn up.
- **Cost:** old blocks are fetched for four subscriptions at a time.
- **Test:** `a_visitor_that_waits_for_many_old_blocks_keeps_no_trader_from_older_ones` of the gateway.
