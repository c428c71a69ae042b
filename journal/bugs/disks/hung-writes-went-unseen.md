# A primary whose writes hung grew by 12 MB a second, and was called ready

- **Found by:** an independent test of disk faults on real processes, by a model that had not written the archivist.
- **How it showed:** At 40,000 messages a second it went from 220 to 749 MB in 48 s. `/ready` said 200, and `status` exited 0.
- **Cause:** Blocks waited in the archive's writer. Its limits, 512 MiB of records and 1 GiB of input, are meant for a burst on a disk that
  works, and took minutes to reach. Neither the archive nor the primary's log told anybody of a write that never ended.
- **Fix:** Either makes the node unready after 10 s without a finished write. The executor then waits once 128 MiB are in memory.
  To wait at once would stop a quiet venue whose archives all hang. A shorter time could take a starved disk at peak load for a hung one.
- **Cost:** Such a replica's gateways move to another sooner.
- **Left:** In the same test it then grew by 3 MB a second, to 425 MB. By reading, that is the cache of batches, which ends at 192 MiB.
  Anchors also waited in memory for the log, [until a later fix](memory-grew-beside-a-hung-disk.md).
- **Tests:** `a_node_whose_writes_hang_soon_waits_for_its_disk` and `a_primary_whose_writes_hang_is_not_ready`.
