# Lost replicas gave their data up though the survivor lacked blocks with no message

- **Who found it:** An independent test of [the comparison](../../comparing-lost-replicas.md), by a model that had not written it, as a lead beside [the lacking seal of a take](a-lacking-seal-was-called-covered.md).
- **How it showed:** A survivor stopped some blocks before the others, and no message ran in those. The others found nothing lacking. Such a block can pay funding, or fill a stop, a closing or a liquidation that had waited.
- **Cause:** A seal counted only until every take had run. A primary cannot see what a block did, so that was a guess.
- **Fix:** Every seal counts, and the code that followed takes is gone.
- **Cost:** Of replicas that stop together on an idle venue, a lost one is now more often ahead, and the start then waits for the operator. With traffic it was ahead anyway.
- **Tests:** `it_is_ahead_by_any_seal_however_long_after_the_last_message`, and on real processes `lost_replicas_join_by_themselves_if_they_are_behind_and_wait_if_they_are_ahead_by_empty_blocks`. Both failed before.
