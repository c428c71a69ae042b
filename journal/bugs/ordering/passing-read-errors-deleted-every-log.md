# Read errors that passed made all seven replicas delete their logs

- **Found by:** a lead from an independent test of the core, by a model that had not written it, and then on real processes.
- **How it showed:** One sector of each primary's and worker's log gave `EIO` for 8 s, while they restarted. All gave those
  files up, and the venue did not come back: "7 with an empty or damaged disk". No release had this.
- **Cause:** [Three failed starts](bad-sector-stopped-each-start.md), which take 3 s, condemned a file. No node can tell
  by itself whether an error will pass, or whether the others have it too.
- **Fix:** A failed start counts only if the same node of four other replicas answers that it is ready. One that has given a
  file up is not ready until it has caught up, so the loss cannot spread from replica to replica either.
- **Cost:** Two new messages between nodes. A start that cannot read its log takes up to 3 s to fail.
  A cold start [needed a second rule](bad-sector-in-the-seventh.md).
- **Test:** `a_log_that_cannot_be_spared_outlasts_any_number_of_failed_starts` of the store, and
  `only_four_ready_workers_of_its_shard_spare_a_workers_log` of the node.
