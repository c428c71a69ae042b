# The backup of a lagging replica could lack the last answers

- **Found by:** an independent test of storage and recovery, by a model that had not written it.
- **How it showed:** By reading: when the number of workers was changed, `backup` waited only for the replica's own
  height.
- **Cause:** Gateways answer from whichever replica is quickest.
- **Fix:** It waits for a snapshot beyond the highest commit of any replica in reach.
- **Cost:** Up to 3 s when a replica does not answer.
- **Test:** None makes a replica lag. `a_venue_gains_and_loses_workers_with_its_money_and_its_whole_record` takes the
  path.
