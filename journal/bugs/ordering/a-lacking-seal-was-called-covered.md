# Lost replicas gave their data up though the survivor lacked the seal of a confirmed fill

- **Who found it:** An independent test of [the comparison](../../comparing-lost-replicas.md), by a model that had not written it. That had not been released.
- **How it showed:** The survivor had a take's batch, and not the anchor that sealed its block. The six others found nothing lacking, and the take ran again as `Reopening`.
- **Cause:** Only an anchor that added a batch counted as holding anything.
- **Fix:** A seal counts too, until one has run every take up to the newest batch.
- **What was left:** [Later seals](a-lacking-later-seal-was-called-covered.md), whose fix and test have replaced this one's.
- **Cost:** None.
