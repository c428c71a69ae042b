# Two charges for stops were missing from the table of costs

- **Who found it:** an independent test of the core, by a model that had not written it, from the code.
- **How it showed:** A replace or a mass quote pays 4 steps for each stop whose tie it moves. The manual did not list that, nor
  the step for each 32 stops that a sweep of one market passes over.
- **Cause:** The table was older than stops. The work is real, and 0.4.0 charges it too.
- **Fix:** The table has both.
- **Cost:** None.
- **Test:** None, since no behaviour changed.
