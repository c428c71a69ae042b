# A liquidation removed a bracket's exit and left its entry

- **Who found it:** an independent test of the engine, by a model that had not written it.
- **How it showed:** A trader was liquidated in one market. In another, her stop to buy later opened 10 lots, and its
  exit had gone.
- **Cause:** A sweep ended every stop that awaited a live entry, taking that entry to end too. An entry that is a stop
  may outlive it.
- **Fix:** Such a stop goes only if its entry does, followed through any entries of that one.
- **Cost:** Rules 5.
- **Test:** The engine's `fixes/orders/bracket_outlives_sweep.rs`.
