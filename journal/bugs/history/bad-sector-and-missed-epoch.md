# A node with a bad sector never came back if it had missed an epoch, or while clocks were wrong

- **Found by:** independent tests of the core and of operating, by models that had not written them.
- **How it showed:** A primary and a worker with a bad sector were down during a forced start. They then exited at every
  start, though six replicas traded. So did a primary while the wall clocks were 20 s off. No release had this.
- **Cause:** [A file is given up only while four peers are ready](../ordering/passing-read-errors-deleted-every-log.md). Nodes of
  different epochs do not link, so nobody was asked. And a primary that complained of the clocks did not answer.
- **Fix:** Once four peers have greeted it in one later epoch, the node visits that epoch to ask them. It records nothing,
  and nobody follows a visitor. Entering the epoch would be unsafe: a primary that voted for it must keep its data, and
  only its log says whether it did. A complaint about clocks no longer keeps a primary from answering.
- **Cost:** Such a start can take 3 s longer to fail.
- **Test:** `a_node_that_missed_an_epoch_asks_where_four_peers_are`, `nobody_follows_a_visitor` and
  `wrong_clocks_keep_no_primary_from_answering`, of the node.
