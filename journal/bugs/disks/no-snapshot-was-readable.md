# A cold start that could read no snapshot never ended

- **Found by:** the simulator's rows of disk faults (seeds 340, 423 and 610).
- **How it showed:** Reads of snapshots failed for a second or two while all seven restarted. All then waited for a peer's snapshot, for good.
- **Cause:** A node tried its unread snapshots again only until it had stored one. One that had read none stored the genesis at once.
- **Fix:** It tries those that are newer than the newest that it has stored.
- **Cost:** None.
- **Test:** `a_node_that_could_read_none_of_its_snapshots_loads_the_newest_once_it_can`, and those seeds.
