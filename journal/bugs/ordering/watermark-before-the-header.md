# After a change of executor, a gateway's watermark left before clients could see the block

**Found by** the simulator, in about one seed in 70 of those with slow links and a killed leader.

**How it showed.** One message ran four blocks above the newest that its client had seen, just after the gateway had moved to another executor.

**Cause.** The gateway learnt of that block from a heartbeat, and released its watermark at once. The header took another round trip to fetch,
and clients that sent meanwhile still counted from the block before.

**Fix.** While a client waits for the newest header and the gateway lacks it, that block's watermark waits too, until the next block at most.

**Cost.** One seal can come a round trip later after such a move.

**Tests.** `a_watermark_waits_for_a_header_that_clients_are_owed_but_not_beyond_the_next_block` in the gateway, and seed 9 of
`a_venue_whose_links_or_disks_all_slow_down_keeps_its_leader_and_every_promise`.
