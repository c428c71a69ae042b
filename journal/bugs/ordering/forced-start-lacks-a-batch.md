# A forced start never started if the survivors lacked one committed batch

**Found by** an independent test of storage, by a model that had not written it. The simulator then found a second case.

**How it showed.** One survivor's worker had died 50 ms before its primary. The new epoch began, and no block ever ran.

**Cause.** A primary commits anchors whose batches four other replicas hold, and a forced start kept the whole chain. In the second case
a survivor's snapshot was one anchor ahead of its log, since an executor runs commits that its primary has yet to sync. The new epoch
would have begun at an anchor that the snapshot had already run.

**Fix.** Before anybody stands, each primary in a forced start cuts its chain at the first anchor that no snapshot covers and whose batches
nobody in reach holds. It first waits for every worker and executor in reach. A chain that ends before its replica's snapshot goes on
from that snapshot's anchor, also after a restore.

**Cost.** A forced start that gives something up takes 2 s longer. Any forced start or restore now waits until the executors in reach have
loaded their snapshots.

**Test.** `restores_forced_starts_and_duplicate_replicas_leave_one_history`, in which one seed of six now has such survivors.
