# When four replicas died together, a read got a 500 that no SDK retries

- **Found by:** an independent test of Hyperliquid's API under faults, by a model that had not written the gateway.
- **How it showed:** 29 times in 18 such kills, with 80 ms of delay between replicas.
- **Cause:** After two lost nodes a read goes only to one that has shown a new block, and fails if that is lost too. A dead node's last blocks were still on their way, and passed for signs of life.
- **Fix:** The node must have run an anchor whose time is later than the gateway's clock was at the last loss.
- **Test:** `a_read_outlasts_nodes_that_died_together_though_their_last_blocks_come_late`.
- **Cost:** Such a read waits for about one commit.
