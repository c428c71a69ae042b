# With every disk slow, killing the leader left a gap of more than four syncs

**Found by** the simulator, in 14 of 100 seeds of that ambush. The case had been taken out of the random seeds.

| cause | fix |
|---|---|
| Anchors kept every disk busy, so each promise and each seal first waited for the sync under way | While disks are what is slow, the leader writes an anchor only to seal. Blocks last 1.75 to 2.5 syncs |
| A replica that had promised counted no more votes of the old term, so the last seal waited for the whole takeover | It counts them, by the same rule |
| Successors were chosen by the votes on the disks. Those on their way there then outranked the choice, and a second election followed | Replicas also say their newest unsynced vote. It guides the choice, and elects nobody |
| A successor was suspected of not knowing its term while its promise was being synced | Its word that it is promising will do |
| One commit of three syncs, as the disks slowed, passed for the round trip, and tripled every timer | Commits count only beyond what the syncs explain |
| The leader kept each replica's last 16 vertices. With few anchors, that lost the first to show a watermark, and takes were `late` | It keeps those, and spreads the rest |

**Cost.** On slow disks a cancel waits for its block's seal, about half a sync longer on average (by reasoning, not
measured). Sound disks are not affected. Gossip has one more field.

**Tests.** `a_takeover_on_slow_disks_keeps_every_promise`, and
`votes_of_its_own_term_commit_an_anchor_even_for_a_replica_that_has_promised_the_next`. The kill is back in the random
seeds.
