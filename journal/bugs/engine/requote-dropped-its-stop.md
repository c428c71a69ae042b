# A mass quote that made a quote smaller removed the stop tied to it

- **Who found it:** an independent test of the engine, by a model that had not written it.
- **How it showed:** A bid of 10 was a stop's entry. The next mass quote had 8, which filled with no stop.
- **Cause:** A mass quote recorded a replace, but passed on no ties.
- **Fix:** It passes them on as a replace does. The first attempt left the new quote counted as on its way, which a
  restored engine does not know, so each quote is now concluded as it is placed.
- **Cost:** Rules 5. One look-up for each quote that changes.
- **Test:** The engine's `fixes/orders/requote_keeps_stops.rs`.
