# Outcomes had the wrong colour, or said too little

- **Found by:** an independent test of the trading screen in Chromium, by a model that had not written it.
- **How it showed:** A Close that worked ended in red, and one that filled in part in green. A part fill was "filled", removals had no count, and an outcome that was found after a reload was "Done.".
- **Cause:** The words were chosen without the order that was sent.
- **Fix:** A message keeps its action through a reload, and its details are read. The end of a stop with its position is no error.
- **Test:** In `notices.spec.ts`: "a Close is red only…", "an outcome that is found after a reload…" and "an order that is gone…".
- **Cost:** None.
