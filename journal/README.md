# Journal

Each entry records one design decision: the problem, the options that were tried, their figures and commits, and what went wrong.
Entries describe the build of their day, in its words. [The manual](../README.md#documentation) describes today's.
Older entries say *stake* for an order group, *bag* for a slot set, *courier* for the I/O thread, *gait* for a stall report, and *twin* for a duplicate or a second engine.

Release 0.1.0 is commit 0c6eb0f, 0.2.0 is 4d97630, 0.3.0 is 51c933f9, 0.4.0 is 0e7f5e17, 0.5.0 is ea6f509f, and 0.6.0 is af35f341.
Entries that were written after af35f341 and before rules 7 were opened say 0.6.0 and rules 6 for what became 0.7.0 and rules 7.

[bugs/](bugs/README.md) lists the bugs, each of which has an entry of its own.

## Ordering and recovery

| decision | entry |
|---|---|
| Telling a full link from a busy host | [a-queue-or-a-busy-host](a-queue-or-a-busy-host.md) |
| A lost replica compares its data before it gives that up | [comparing-lost-replicas](comparing-lost-replicas.md) |
| Whose delay is it? | [whose-delay](whose-delay.md) |
| A preferred region for the leader | [leader-region](leader-region.md) |
| How batches are proved, and what a vote rests on | [certified-dag](certified-dag.md) |
| One lasting leader, and no lock-step rounds | [anchors-and-rounds](anchors-and-rounds.md) |
| Whether to do without a leader | [leaderless](leaderless.md) |
| Proposing a cancel before it is certified | [stranded-batches](stranded-batches.md) |
| Proposing orders before their receipts | [early-orders](early-orders.md) |
| How long a block lasts, and what hundreds of gateways cost a take | [even-blocks](even-blocks.md) |
| How many syncs a cancel waits for | [one-sync](one-sync.md) |
| How soon a leader is replaced | [takeovers](takeovers.md) |
| What timers do when everything is slow | [slow-everywhere](slow-everywhere.md) |
| Restarting without trusting the disk | [recovery](recovery.md) |
| Three forks at a start, and the searches that find them | [cold-start-forks](cold-start-forks.md) |
| A restart while only four replicas are left | [striking-out](striking-out.md) |
| When the clock may leap, now that it never goes back | [clock-never-goes-back](clock-never-goes-back.md) |
| A seal says for how long makers could not cancel | [outage-in-the-seal](outage-in-the-seal.md) |
| The operator names the venue's history, and nodes no longer guess it | [planned-forced-starts](planned-forced-starts.md) |
| One rule keeps fetches and resends off links that are behind | [slow-links](slow-links.md) |
| Sending a lossy link's bytes twice | [redundant-packets](redundant-packets.md) |
| Lost packets between separate machines, and delays that are no queue | [loss-on-separate-machines](loss-on-separate-machines.md) |
| What primaries send between regions | [primaries-bytes](primaries-bytes.md) |
| Sending a batch to each region once, which was not kept | [once-to-each-region](once-to-each-region.md) |
| Where an executor gets its batches | [sources-of-batches](sources-of-batches.md) |

## Admission and overload

| decision | entry |
|---|---|
| Telling a stall from an overload | [the-load-that-was-carried](the-load-that-was-carried.md) |
| A flood of takes let quotes exceed the capacity | [room-in-a-flood](room-in-a-flood.md) |
| One rule for capacity, with links and disks | [one-rule-for-capacity](one-rule-for-capacity.md) |
| How workers find each holder's share | [admission-control](admission-control.md) |
| An overload of the links costs only refusals | [overload](overload.md) |
| The wording of fairness, and how the checker reads it | [fairness-wording](fairness-wording.md) |
| The engine keeps each holder's debt | [the-ledger](the-ledger.md) |
| A flooder of takes is paid by its own clock | [a-flooders-clock](a-flooders-clock.md) |
| The windows that reach past an overload's end | [an-overloads-end](an-overloads-end.md) |
| Further copies of a key, and pulls of mass quotes, use no share | [twins-and-pulls](twins-and-pulls.md) |
| How the engine refuses one copy | [refusing-one-attempt](refusing-one-attempt.md) |
| Workers only thin a flood | [workers-forecast](workers-forecast.md) |
| An overload's first second | [the-first-second](the-first-second.md) |
| Quiet senders in a burst or a flood | [quiet-senders-in-a-flood](quiet-senders-in-a-flood.md) |
| What still breaks fairness: the rule, or the machines | [rule-or-speed](rule-or-speed.md) |
| Quiet holders have no rows | [quiet-holders](quiet-holders.md) |
| A copy is one hedged request | [one-hedged-request](one-hedged-request.md) |
| Finding what the machines carry | [working-capacity](working-capacity.md) |
| A venue that is too slow for its load | [too-slow](too-slow.md) |
| What a message costs, and turns for costly takes | [cost-of-work](cost-of-work.md) |
| Which answers to overload are needed | [fewer-mechanisms](fewer-mechanisms.md) |
| Keeping a burst out of the executors' queue | [second-stage](second-stage.md) |
| How fast heavy lanes are proposed | [pacing-heavy-cancels](pacing-heavy-cancels.md) |
| Refusing a flood at the gateway | [refusing-early](refusing-early.md) |
| What a worker does when it is out of CPU | [full-workers](full-workers.md) |
| Holding a retry that may have outrun its original | [retries-between-continents](retries-between-continents.md) |
| Serving whole blocks during a flood | [blocks-in-a-flood](blocks-in-a-flood.md) |

## Trading and risk

| decision | entry |
|---|---|
| Queue priority by arrival, and how ties are broken | [time-priority](time-priority.md) |
| Chains of replaces, and mass quotes by slot | [chains-and-slots](chains-and-slots.md) |
| When stops fire, and what they cost | [stops](stops.md) |
| Cancel on disconnect | [cancel-on-disconnect](cancel-on-disconnect.md) |
| Bounding the work of cancel-alls and timers | [bounded-sweeps](bounded-sweeps.md) |
| Killing swept orders at once, and clearing them later | [lazy-sweeps](lazy-sweeps.md) |
| Finding accounts to liquidate without a scan | [liquidation](liquidation.md) |
| The first rules against collusion: cover, makers' margin and funding | [money-rules](money-rules.md) |
| Isolated margin as a part of the balance; tiers by lots; reduce-only markets | [margin-pools](margin-pools.md) |
| Who bears a deficit: settled values, frozen markets, pledges and sharing | [deficits](deficits.md) |
| How far the mark may move in a second | [price-guard](price-guard.md) |
| The median of several oracles | [several-oracles](several-oracles.md) |
| The mark moves as far as most of all oracles agree | [one-rule-for-the-mark](one-rule-for-the-mark.md) |
| What a stale market holds back | [stale-positions](stale-positions.md) |
| Budgets on grants: what is counted, and where it is checked | [budgets](budgets.md) |
| Whether liquidation waits for a slip, or keeps up with a slide | [slip-or-slide](slip-or-slide.md) |
| Who owns the engine's state, and what the asserts cost | [engine-seams](engine-seams.md) |
| Stopping on an overflow | [overflow-checks](overflow-checks.md) |

## Gateways and clients

| decision | entry |
|---|---|
| How a read sees every confirmed write | [read-index](read-index.md) |
| Cancelling a chain of replaces | [a-chains-cancel](a-chains-cancel.md) |
| When to leave a peer | [gateway-failover](gateway-failover.md) |
| Telling a slow venue from a dead route | [slow-or-dead](slow-or-dead.md) |
| A client keeps the gateway that it turns from | [keeping-the-spare](keeping-the-spare.md) |
| Orders after a region is lost | [lost-region](lost-region.md) |
| How long to wait for a slow gateway | [slow-gateways](slow-gateways.md) |
| What a gateway does with more clients than it can serve | [swamped-gateways](swamped-gateways.md) |
| What runs on a gateway's trading thread | [gateway-threads](gateway-threads.md) |
| Keeping feeds and queries out of trading's way | [feeds-and-queries](feeds-and-queries.md) |
| What a login signs, and when it fails for good | [logins](logins.md) |
| How the SDKs give a key one fate | [one-fate-per-key](one-fate-per-key.md) |
| Naming the market in an outcome | [sizes-in-outcomes](sizes-in-outcomes.md) |
| Relays, and books at the gateway | [relays](relays.md) |
| Market data, labels and details | [market-data](market-data.md) |
| Keys, idempotency and privacy for Hyperliquid's clients | [hyperliquid](hyperliquid.md) |
| How Hyperliquid's clients cancel while the clock is unconfirmed | [cancels-ahead-of-the-clock](cancels-ahead-of-the-clock.md) |
| Hyperliquid's fills and funding, worked back from the present | [fills-and-funding-from-the-present](fills-and-funding-from-the-present.md) |
| Showing a fine tick in a larger unit | [coin-units](coin-units.md) |
| How a client skips what a later release adds | [skipping-what-is-unknown](skipping-what-is-unknown.md) |
| What each interface costs | [speed-of-the-interfaces](speed-of-the-interfaces.md) |
| The TypeScript SDK, and one set of fault scenarios for three SDKs | [three-sdks](three-sdks.md) |
| How the trading screen is served, authorised and kept true | [trading-screen](trading-screen.md) |
| How an AI agent's order runs once through MCP | [mcp](mcp.md) |

## Storage and operations

| decision | entry |
|---|---|
| Changing a running venue with one command | [apply](apply.md) |
| Naming what is slow | [naming-what-is-slow](naming-what-is-slow.md) |
| A program that sends prices | [the-price-feeder](the-price-feeder.md) |
| Keeping every block, and indexing it | [the-archive](the-archive.md) |
| The archive on a thread of its own, the last second, and slow transfers | [the-archivist](the-archivist.md) |
| Reading the past at any load | [cheaper-history](cheaper-history.md) |
| History in the store, with disks as caches | [history-in-the-store](history-in-the-store.md) |
| Two indexers under load, in place of seven | [two-indexers](two-indexers.md) |
| Writing history on the disk that the logs need | [history-on-a-shared-disk](history-on-a-shared-disk.md) |
| Snapshots on a queue of their own, and why `peak-hour` reached no verdict | [snapshots-and-the-archive](snapshots-and-the-archive.md) |
| Taking snapshots without pausing blocks | [engine-snapshots](engine-snapshots.md) |
| Backups, epochs, and shutting out retired machines | [backup](backup.md) |
| Telling two histories of one epoch apart | [rival-histories](rival-histories.md) |
| Whom a forced start waits for | [survivors](survivors.md) |
| Giving each history its own place in the store | [claims-in-the-store](claims-in-the-store.md) |
| Making the reserve of nearly full disks last | [the-reserve](the-reserve.md) |
| Changing the number of workers | [changing-shards](changing-shards.md) |
| Stopping a node, and replacing the authority, while trading | [planned-changes](planned-changes.md) |
| Crediting a file only by its control total | [control-totals](control-totals.md) |
| Saying which node a line of the host list is | [numbered-hosts](numbered-hosts.md) |
| What a working thread may wait for | [never-waiting](never-waiting.md) |
| Who may speak for the operator | [operator-authority](operator-authority.md) |
| Roles, and a second key's approval | [named-operator-keys](named-operator-keys.md) |
| What a stolen gateway key can still do | [stolen-gateway-keys](stolen-gateway-keys.md) |
| How long a restart takes | [catching-up](catching-up.md) |
| Opening the data of 0.1.0 | [upgrade](upgrade.md) |
| Changing the rules of a released engine | [rules-3](rules-3.md) |
| Fixing the rules of a venue that trades | [rules-5](rules-5.md) |
| Freezing 0.5.0's engine, and the fixes of rules 6 | [rules-6](rules-6.md) |
| Leaving rules 4 without harming a venue that runs on them | [leaving-rules-4](leaving-rules-4.md) |
| Freezing old rules by copy | [frozen-rules](frozen-rules.md) |
| Upgrading while the venue trades | [live-upgrade](live-upgrade.md) |

## Speed

| decision | entry |
|---|---|
| **Where the time goes**, on separate machines | [where-the-time-goes](where-the-time-goes.md) |
| The peak, a lost region and a longer route on separate machines | [the-peak-on-separate-machines](the-peak-on-separate-machines.md) |
| Where one machine's time goes, before and after the changes for the peak | [where-one-machines-time-goes](where-one-machines-time-goes.md) |
| Having the memory ready before the load | [memory-before-the-load](memory-before-the-load.md) |
| Smaller snapshots, and slowing down before records are given up | [lighter-archives](lighter-archives.md) |
| Where the big burst's time goes | [where-the-burst-goes](where-the-burst-goes.md) |
| Where the peak hour's time goes | [where-the-peak-hour-goes](where-the-peak-hour-goes.md) |
| Prefetches that the processor drops | [dropped-prefetches](dropped-prefetches.md) |
| The longest commits | [long-commits](long-commits.md) |
| What later builds are measured against | [baseline](baseline.md) |
| Where a cancel's tail latency goes | [the-tail-in-the-burst](the-tail-in-the-burst.md) |
| Why the burst was slow on virtual machines | [the-burst-on-small-machines](the-burst-on-small-machines.md) |
| How links are driven, and delay is injected | [links](links.md) |
| Fewer wake-ups and syncs | [wake-ups](wake-ups.md) |
| Keeping page faults off hot threads | [page-faults](page-faults.md) |
| What grows in a primary's memory | [what-memory-grows](what-memory-grows.md) |
| The engine's data layout | [engine-layout](engine-layout.md) |
| One engine thread or several | [engine-threads](engine-threads.md) |
| Making a cancel cheaper | [cheaper-cancels](cheaper-cancels.md), [leaner-cancels](leaner-cancels.md) |
| A build for experiments, and timing against the release | [quick-builds](quick-builds.md) |
| Where a message's time goes, and what measuring it costs | [stage-timings](stage-timings.md) |
| Measuring the engine by instructions | [counting-instructions](counting-instructions.md) |
| Tuning the executor | [real-traffic](real-traffic.md), [executor-costs](executor-costs.md) |
| Keeping the seal short | [short-seals](short-seals.md) |
| Running plain orders and cancels from their bytes | [the-lean-path](the-lean-path.md) |
| One path through a commit, in its place | [one-direct-path](one-direct-path.md) |
| Quotes that touch no position | [unnetted-orders](unnetted-orders.md) |
| Flat tables, and how a snapshot copies them | [flat-tables](flat-tables.md) |
| The executor beside 0.5.0's, and its roofline | [the-executor-against-the-release](the-executor-against-the-release.md) |
| A burst's cancels in short loops, and why no work left the executor's thread | [bursts-in-short-loops](bursts-in-short-loops.md) |
| A pace of 1 ms while there are cores to spare | [quick-pace](quick-pace.md) |
| Where the cores go in `peak-hour`, and a cheaper generator | [cores-at-the-peak](cores-at-the-peak.md) |
| Workers index a peer's heavy batch only when they need it | [unindexed-batches](unindexed-batches.md) |
| How a gateway shares its time | [a-gateways-turn](a-gateways-turn.md) |
| A message's cost and delay outside the engine | [outside-the-engine](outside-the-engine.md) |
| Compressing batches | [packed-batches](packed-batches.md) |
| Several threads for the engine, with no change of rules | [a-table-to-a-thread](a-table-to-a-thread.md) |
| What the executor's thread spends its time on | [the-executors-thread](the-executors-thread.md) |
| What collapses at ten times the venue | [peak-hour](peak-hour.md) |
| Seven replicas on one machine, at full load | [sharing-one-machine](sharing-one-machine.md) |
| The archive, memory and waits beside the executors | [beside-the-executors](beside-the-executors.md) |
| What each workload did before 0.4.0 | [every-workload](every-workload.md) |
| What had to change on many machines | [separate-machines](separate-machines.md) |
| What the first release did at that size | [a-thousand-machines](a-thousand-machines.md) |
| A venue with hundreds of gateways | [hundreds-of-gateways](hundreds-of-gateways.md) |

## Testing and the manual

| decision | entry |
|---|---|
| The independent check of 0.6.0 | [the-check-of-0.6.0](the-check-of-0.6.0.md) |
| A read that was answered with no quorum | [a-pause-that-had-not-begun](a-pause-that-had-not-begun.md) |
| The simulator's design, and what it found | [simulator](simulator.md) |
| Judging the engine by the released one | [differential-test](differential-test.md) |
| Testing on links that lose packets or carry only so much | [lossy-links](lossy-links.md) |
| Why `bench` took a minute over its verdict | [quicker-verdicts](quicker-verdicts.md) |
| Tests that became weaker with rules 6, and how to restore them | [tests-changed-for-rules-6](tests-changed-for-rules-6.md) |
| An independent reading of the changes since | [second-reading-of-rules-6](second-reading-of-rules-6.md) |
| An independent test of budgets, early orders and the last fixes | [independent-test-of-budgets](independent-test-of-budgets.md) |
| Four simulator tests that new timing broke | [tests-that-timing-moved](tests-that-timing-moved.md) |
| Running the tests in minutes | [quick-tests](quick-tests.md) |
| Checking promises from outside, at full load | [checker](checker.md) |
| Generating load without distorting it | [load-generator](load-generator.md) |
| How the benchmark's makers quote after a price jump | [requoting](requoting.md) |
| An independent audit of every block and reply under load | [audit-under-load](audit-under-load.md) |
| What the last check of 0.4.0 found, and what it did not finish | [last-check](last-check.md) |
| The same for 0.5.0 | [last-check-of-the-fixes](last-check-of-the-fixes.md) |
| What reviews found, and what was left as it is | [review](review.md) |
| Whether eased checks were rightly eased | [loosened-checks](loosened-checks.md) |
| Whether the tests that changed with rules 5 are as strict | [changed-tests](changed-tests.md) |
| The same for the later fixes, and which claims that nothing can be done hold | [later-changed-tests](later-changed-tests.md) |
| Tests of real processes that do not depend on luck | [tests-without-luck](tests-without-luck.md) |
| Putting three of them back, and two blunt ambushes | [checks-put-back](checks-put-back.md) |
| One verdict for the same code | [a-steady-ci](a-steady-ci.md) |
| What pins rules 6, and what had to move to rules 7 | [opening-rules-7](opening-rules-7.md) |
| What the first fixes of 0.7.0 cost, and what to distrust | [landing-0.7.0](landing-0.7.0.md) |
| The work on the peak and the overload, and its doubts | [the-peak-and-the-overload](the-peak-and-the-overload.md) |
| What belongs in the manual | [short-manual](short-manual.md) |
