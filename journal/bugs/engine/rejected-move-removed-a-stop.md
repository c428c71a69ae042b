# Two moves of a stop were both rejected, and removed it

- **Who found it:** an independent test of the engine, by a model that had not written it.
- **How it showed:** The second move overtook the first. Both were rejected, and the position had no stop. A cancel that
  overtook a move did the same, and no outcome said so.
- **Cause:** A stop whose key had been cancelled still ended the one before it, and an overtaking replace leaves the
  same mark as a cancel.
- **Fix:** A rejected stop replaces nothing, as the manual said. Both SDKs already cancel what may be live behind a link
  that failed.
- **Cost:** Rules 5. A client that cancels a move which is on its way must cancel the old stop too.
- **Test:** The engine's `fixes/orders/rejected_stop_replaces_nothing.rs`.
