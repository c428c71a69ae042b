# The check of 0.6.0

A model that had written none of the venue listed what the venue's requirements and its manual promise. It then recorded what clients sent and got while nodes
failed, and held that record to each promise. It shared a 32-core machine whose load was mostly between 100 and 400, so **it judges no promise of time
on real processes**.

| build | what it has |
|---|---|
| bfccfa7f | The release before its last changes to the network, the capacity rule, the logs and the operator's tools |
| 7a070521, 1c270feb | With `apply`, and then `oracle` and the fix below |
| f1e7dedb, 958b7782 | With the changes to the capacity rule, the logs and the engine |
| d2bc1af7 | All of them. 7eae2949 and later changes, such as `finalize` waiting out a change of leader, were not checked |

## The wrong answer

**A confirmed read of fills left out a fill that a client had already seen.** Simulator seed 41002013 showed it on bfccfa7f. A replica had restarted from its own
snapshot, with no block to run again. It passed the read to an indexer, and named block 0 as the least that the answer must hold, since only a new block
set that figure. The indexer was one block behind. 1c270feb fixes it. The seed takes the same course there, the request names block 19, and the answer is whole.

Nothing was lost, changed or run twice in any run.

## The promises

| promise | how it was checked |
|---|---|
| An acknowledged message gets an outcome, which never changes (`lost`) | The record, the power cuts, the simulator |
| Every copy gets one reply, a refused one never runs, and a look-up is final (`unanswered`, `refused_but_executed`) | The same |
| A key runs once, and a retry gets the first outcome (`executed_twice`) | The same. A signed Hyperliquid request that went to two gateways had to get the same answer |
| All replicas make the same blocks and hashes, and feeds match them (`diverged`) | Every gateway's headers and feeds against one chain, `verify`, the simulator |
| A read of an account reflects all that any client had been given, or is refused | The record, from `finalize` on; Hyperliquid's `openOrders`; the simulator. **Broken once, and fixed** |
| Cancels and revocations run first, and their orders never fill (`block_order`, `cancel_missed`, `revocation`) | The record's model of the books, the simulator |
| Money adds up, and no equity is negative (`money`) | Each fill, ledger line and view of the recording clients; the whole venue's audit in the power cuts and the simulator |
| Each batch was on four disks (`uncertified`) | Certificates in the record. Only the simulator sees the disks |
| Every block stays readable, also across an upgrade (`forgotten`) | The record, with and without a store |
| An order that is proposed before its receipts is as safe as any other | The record and the power cuts under rules 6, with wiped and old disks; the simulator |
| A budget bounds an agent's total value and loss, through any API | The trial of budgets |
| A message within its share is not throttled (`wrongly_throttled`) | Loosely in the record; the scripts; the simulator. **One script broke it on a starved machine** |
| It runs within three blocks, shares are fair, blocks keep coming, and a region's loss costs 250 ms (`late`, `unfair`, `stalled`, `slow_failover`) | Only the simulator judges these here |
| Nothing takes liquidity just after an outage (`reopening`) | The record, the simulator |
| Any four replicas trade, and the venue comes back from each fault with no help | After each fault, every node had to be ready within 75 s, and none could exit unasked |
| 1% of lost packets is no fault | Its safety, in the record |
| An upgrade keeps every promise, can step back, and serves 0.5.0's clients | Its safety, in the record; 0.5.0's own tests and command line |
| `apply` refuses an unsafe edit and changes nothing, and can be run again after any failure | The record, while `apply` was killed |
| `oracle` sends the median of fresh sources that agree, or nothing | Mock sources |
| Wrong clocks, full disks, restores and forced starts cost no right answer | The scripts, the simulator |

**Not checked here:** the trading screen, `mcp`, the TypeScript SDK, what `status` calls slow, a loss limit's 24 hours, and that a fill can be read within 2 s at full load.

## The clients' record

Nineteen recording clients trade, read and follow feeds at five gateways, beside a background load. A checker that shares no code with the venue holds every
reply to the blocks, and the blocks to a model of the orders and accounts. Up to three faults strike at once: kills, pauses, limps, cuts one way or both, wiped and
old disks, cold starts, and failures of the store and the relays. Cuts stop UDP as well as TCP. On lossy links the kernel holds packets for 10 ms each way between regions, and drops 1%.

Three faults aim at reads. The leader's side is cut off together with its gateways. Or it is frozen, and wakes cut off with reads in its sockets. Or the
venue is split so that no side has a quorum, and two sides then join. Meanwhile a client reads its account at every gateway as soon as one gives it an outcome.

An upgrade begins on 0.5.0's binary. It rolls every node forward, back and forward again, with faults between the steps, and runs `finalize` amid a fault.

| build | conditions | copies | faults | reads judged for freshness | result |
|---|---|---|---|---|---|
| bfccfa7f | Lossy links, and the faults that aim at reads | 16,667 | 7 | 2,678 | All held |
| bfccfa7f | Two shards, a pace of 2 ms, bursts, a follower | 32,317 | 11 | 4,453 | All held. 29 of 30 planted breaches were caught, and the other had no cut take to spoil |
| bfccfa7f | An upgrade, with a store, relays and a follower | 79,640 | 25 | 12,002 | All held |
| bfccfa7f | An upgrade on lossy links | 62,960 | 15 | 2,104 | One look-up: see below |
| 7a070521 | `apply` moves replicas, replaces the authority and changes the workers. It is killed at random, and old machines boot again | 135,095 | 18 | 15,464 | See below |
| 7a070521 | The same again | 45,028 | 13 | 15,621 | All held |
| 958b7782 | An upgrade on lossy links, with bursts over the capacity | 86,528 | 24 | 8,654 | All held |
| 958b7782 | Two shards, a pace of 2 ms, bursts, a follower | 32,302 | 9 | 6,127 | All held, and all 30 planted breaches were caught |
| 958b7782 | `apply`, and changes of `leader_region` too | 72,900 | 23 | 48,619 | All held. In one of four changes, the leader was not in its region 2 s after the faults had ended |
| d2bc1af7 | An upgrade, with a store, relays, a follower and bursts | 90,710 | 20 | 6,816 | All held |
| d2bc1af7 | An upgrade on lossy links, with lost disks and the faults that aim at reads | 83,691 | 15 | 9,190 | All held |
| d2bc1af7 | Lossy links, bursts over the capacity, changes of workers | 45,418 | 16 | 16,398 | Safety held. One throttle: see below. Its planted breaches were not seen through |
| d2bc1af7 | `apply`, as before | 82,044 | 25 | 52,938 | All held |

Two more runs on bfccfa7f gave no verdict, since their last reads, made one by one, took over 90 s at a load of 400. They were repeated as the second and third rows.

**Power cuts.** A second rig takes back the writes, renames and new files that were not synced, makes calls fail, and judges the background load's replies too. On 958b7782, with bursts of
60,000, it made 10 cuts, seven of them of every replica, and 36 failed calls. On d2bc1af7 it made 19 cuts, again seven of every replica. The replies to all 2.2 and 1.9 million copies matched the blocks.

`audit/heavy.sh` did not run, since it needs more cores than were free. So no record was taken at over about 30,000 messages a second, bursts aside.

**Two runs failed the checker as it was, and it was the checker that was wrong.** It dated a block by its header, and allowed 3 s for it to be readable.

- In an upgrade, a look-up said `Unseen` 13 s after its key was made. The venue was in a cold start, and no block had passed the key's deadline.
- In the first run of `apply`, commits took 1 to 7 s for two minutes, while the machine's load was near 700. Reads that need no commit still took 10 ms, so its disk
  is the likely cause, but that was not measured. Ten reads lacked blocks that had not committed yet. The same steps then ran with no such spell.

The checker now takes the later of that time and the moment when any client first saw the block. One objection remains against the second record: 721 fills came soon after gaps of
over 1.5 s. The contract counts delay at four or more replicas toward the gap that begins a reopening, and the checker does not. It also objected that removed workers exit, which they should.

**One copy was throttled within its share on d2bc1af7,** among 5,839 throttles, just after its gateway had been frozen. The same holder sent a mass quote of 24 parts 20 ms later, which was over its share and
was admitted. The contract excuses that case, and this checker does not know the excuse.

## Budgets

Agents tried to hand their accounts to an accomplice, half through the binary protocol and half through Hyperliquid's API, while the same faults struck. They used takes,
resting orders, mass quotes, amendments and changes of leverage, at up to 9% from the mark. The mark stood still, so each account's fills could be replayed exactly against
[the rules](../docs/budgets.md). With no budgets granted, the trial fails at once. Moving prices were left to [the earlier test](independent-test-of-budgets.md).

On bfccfa7f, no agent passed its budget in 4,066 fills on 208 accounts, of which 67 ended in a breach. There were 44 faults, and one of the four runs had lossy links.
1,554 reads of Hyperliquid's `openOrders`, at every gateway, showed the order or the cancel that had just been answered.
On d2bc1af7 the same held for 1,527 fills on 64 accounts, with 50 breaches, 9 faults and 1,348 such reads.

Two early runs raised five objections, since the trial checked an account only at the end of a block. The venue also checks it between the takes and its own closings. The four that were printed in
full fit that, and the trial now allows for it.

## The simulator

A seed costs 1.3 to 2.3 s of processor time. Only a build with debug assertions plants the engine's random refusals, so a seed can take another course in an optimised build.

The aim was 30,000 new seeds. **The machine had time for 16,553, and seven failed.**

| build | assertions | seeds | from | failed |
|---|---|---|---|---|
| bfccfa7f | No | 2,559 | 41000000 | 2 |
| bfccfa7f | Yes | 2,653 | 41003000 | 1 |
| 1c270feb, with the new check of pages | No | 1,863 | 41010000 | 0 |
| 958b7782 | No | 5,247 | 41020000 | 2 |
| f1e7dedb | Yes | 2,331 | 41040000 | 2 |
| d2bc1af7 | No | 1,900 | 41060000 | 0 |

| seed | failure | cause |
|---|---|---|
| 41002013, on bfccfa7f | A stale read | The venue's: [see above](#the-wrong-answer). Fixed |
| 41003822, on bfccfa7f with debug assertions | The leader changed for a delay that all replicas share | The venue's, and open. On `global`, with 100 ms added to every link, a new leader was elected 0.6 s later, and handed over to a better placed one. The run then ends, so its report of lost messages means nothing |
| 41001645, on bfccfa7f | The upgrade never became final | The simulator's, and open. Three replicas were destroyed, so it would not restart the last old node, and `finalize` must refuse while one runs |
| 41021852 on 958b7782; 41040603 on f1e7dedb and bfccfa7f, with debug assertions | Six and four messages were `late` | The venue's, and open. On `global`, a gateway had restarted with its replica just over 1 s before. The second seed's log shows it still using a far worker and executor |
| 41024871, on 958b7782 | One message was `late`, by one block | The venue's, and open. The primary of its gateway's replica was limping. Not traced further |
| 41041229, on f1e7dedb with debug assertions | 16 takes were `wrongly_throttled` | The venue's, and open. A flooder sent them as an overloaded venue came back from an outage of about 5 s. It passes on bfccfa7f, and was not traced |

**The check of pages was replaced.** It assumed that no row is added while it reads. Seed 33000880 failed it, and its block 85 does hold the venue's own closing of a position.
A page may now also hold rows of blocks that were sealed after the whole listing was read. If the listing has not grown, the check is as it was. The seed passes, on the same course.

## The scripts that once showed bugs

All 284 were played on bfccfa7f, and the table is of those runs. On d2bc1af7 there was time to run 31 again, from the areas that had changed, and all were right.
Those on trading, clients and admission ran with `TIDEWATER_FRUGAL=1`.

| verdict | scripts | which |
|---|---|---|
| Right | 263 | At the first try, once each new market was given a price. One also uses the planned forced start |
| Right after a change of set-up | 8 | Three use the planned forced start, and one gives an absent host the new cluster file. Four had to follow earlier orders, a record's new tag, a longer time between snapshots, or a slower load |
| Right when run again | 4 | Two had got "in doubt" on the starved machine. Two send signals, which the runner had left ignored |
| Show a known bug | 2 | A slide that outruns liquidation, and a start before an old archive's files have moved. Both are right without their trigger |
| Showed its bug twice in five runs | 1 | See below |
| Could not run | 6 | Four need release 0.1.0 or 0.2.0, which were not built. One needs 300,000 messages a second. One needs bids and their cancel-all in one block that takes a funding sample, and blocks are now too short for its method |

The script on a hung disk first reported growth, since the worker reached its bound of 298 MB only at the last three readings. With 70 s in place of 40, it passes.

**A lone cancel behind an old burst can still be throttled.** A gateway is frozen for 3.3 s while a holder sends 28,000 cancels, and 2.3 s later one more. That one was throttled in 2 of 15 tries,
both at a load of over 200. 0.5.0 had none in 15, and nor had this build in the nine that alternated with those. By reading, the gateway allows 250 ms to read a pause's backlog (`BACKLOG_US` in
`gateway/src/pauses.rs`), and a starved one takes longer.

## Clients, tools and the manual

| what | build | result |
|---|---|---|
| freqtrade, NautilusTrader and Hummingbot | bfccfa7f, d2bc1af7 | All three pass |
| 0.5.0's Python SDK, by its own 19 live tests and its example maker | Both | 18 pass once new markets get a price. The other demands that it know every kind of record, and there are new ones, as the changelog says |
| 110 lines of 0.5.0's command line, which uses its Rust SDK, against each release | Both | The answers differ only in heights, keys and the like |
| `oracle`, with 24 cases of sources that are wrong, old, slow or malformed | 1c270feb, d2bc1af7 | No wrong price reached the mark |
| Every command of [the first venue](../docs/first-venue.md) | 1c270feb | As written |
| `cargo install --git` from a fresh clone, and then the README's `demo`, `up`, first order and cancel | d2bc1af7 | As written. The build took 42 minutes of processor time. `--path`, `scripts/test` and the screen's build were not tried there |

## The workloads

**Only 14 of the 73 short workloads ran, and all 14 failed.** They ran once each on a quick build of 958b7782 with `TIDEWATER_FRUGAL=1`, at a load of 200 to 440. None broke a safety promise.
All broke `late` and `stalled`, twelve `wrongly_throttled`, eight `slow_failover` and six `unfair`, by up to 3.1 million copies. On such a machine that says nothing for or against the venue's speed.

They were `region-loss`, `retry-storm`, `takeover`, `lagging-worker`, `real-loss-1`, and every `fault-` workload but `fault-long-cut` and `fault-one-down`. No workload of bursts on perfect links, cheats,
crashes, sick nodes or peak load ran.

Thirteen then ran once each on a quiet 32-core machine, with a quick build of 7eae2949 and 0.0 to 1.9% stolen. **All thirteen exited 0:** `region-loss`, `region-loss-burst`, `takeover`, `lagging-worker`,
`slow-gateway`, `retry-storm`, `burst-retry-storm`, `signal-overload`, `signal-mass-quote`, `flood`, `hot-market`, `crash` and `cheat-keys`. There was no time for the rest.
