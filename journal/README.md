# Journal

Each entry records one design decision: the problem, the options that were tried, their figures and commits, and what went wrong.
Entries describe the build of their day, in its words. [The manual](../README.md#documentation) describes today's.

[bugs/](bugs/README.md) lists the bugs, each of which has an entry of its own.

## Ordering and recovery

| decision | entry |
|---|---|
| How batches are proved, and what a vote rests on | [certified-dag](certified-dag.md) |
| One lasting leader, and no lock-step rounds | [anchors-and-rounds](anchors-and-rounds.md) |
| Whether to do without a leader | [leaderless](leaderless.md) |
| Proposing a cancel before it is certified | [stranded-batches](stranded-batches.md) |
| How many syncs a cancel waits for | [one-sync](one-sync.md) |
| How soon a leader is replaced | [takeovers](takeovers.md) |
| What timers do when everything is slow | [slow-everywhere](slow-everywhere.md) |
| Restarting without trusting the disk | [recovery](recovery.md) |
| Where an executor gets its batches | [sources-of-batches](sources-of-batches.md) |

## Admission and overload

| decision | entry |
|---|---|
| How workers find each holder's share | [admission-control](admission-control.md) |
| Finding what the machines carry | [working-capacity](working-capacity.md) |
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
| Bounding the work of cancel-alls and timers | [bounded-sweeps](bounded-sweeps.md) |
| Killing swept orders at once, and clearing them later | [lazy-sweeps](lazy-sweeps.md) |
| Finding accounts to liquidate without a scan | [liquidation](liquidation.md) |
| Who pays a deficit, and what colluders can win | [money-rules](money-rules.md) |

## Gateways and clients

| decision | entry |
|---|---|
| When to leave a peer | [gateway-failover](gateway-failover.md) |
| What a gateway does with more clients than it can serve | [swamped-gateways](swamped-gateways.md) |
| What runs on a gateway's trading thread | [gateway-threads](gateway-threads.md) |
| Keeping feeds and queries out of trading's way | [feeds-and-queries](feeds-and-queries.md) |
| What a login signs, and when it fails for good | [logins](logins.md) |
| How the SDKs give a key one fate | [one-fate-per-key](one-fate-per-key.md) |
| Naming the market in an outcome | [sizes-in-outcomes](sizes-in-outcomes.md) |
| Market data, labels and details | [market-data](market-data.md) |
| Keys, idempotency and privacy for Hyperliquid's clients | [hyperliquid](hyperliquid.md) |
| What each interface costs | [speed-of-the-interfaces](speed-of-the-interfaces.md) |

## Storage and operations

| decision | entry |
|---|---|
| Keeping every block, and indexing it | [the-archive](the-archive.md) |
| Writing history on the disk that the logs need | [history-on-a-shared-disk](history-on-a-shared-disk.md) |
| Taking snapshots without pausing blocks | [engine-snapshots](engine-snapshots.md) |
| Backups, epochs, and shutting out retired machines | [backup](backup.md) |
| Changing the number of workers | [changing-shards](changing-shards.md) |
| Stopping a node, and replacing the authority, while trading | [planned-changes](planned-changes.md) |
| Who may speak for the operator | [operator-authority](operator-authority.md) |
| Opening the data of 0.1.0 | [upgrade](upgrade.md) |
| Changing the rules of a released engine | [rules-3](rules-3.md) |

## Speed

| decision | entry |
|---|---|
| What later builds are measured against | [baseline](baseline.md) |
| Where a cancel's tail latency goes | [the-tail-in-the-burst](the-tail-in-the-burst.md) |
| Why the burst was slow on virtual machines | [the-burst-on-small-machines](the-burst-on-small-machines.md) |
| How links are driven, and delay is injected | [links](links.md) |
| Fewer wake-ups and syncs | [wake-ups](wake-ups.md) |
| Keeping page faults off hot threads | [page-faults](page-faults.md) |
| The engine's data layout | [engine-layout](engine-layout.md) |
| One engine thread or several | [engine-threads](engine-threads.md) |
| Making a cancel cheaper | [cheaper-cancels](cheaper-cancels.md), [leaner-cancels](leaner-cancels.md) |
| Measuring the engine by instructions | [counting-instructions](counting-instructions.md) |
| Tuning the executor | [real-traffic](real-traffic.md), [executor-costs](executor-costs.md) |
| Keeping the seal short | [short-seals](short-seals.md) |
| What had to change on many machines | [separate-machines](separate-machines.md) |
| What the first release did at that size | [a-thousand-machines](a-thousand-machines.md) |

## Testing

| decision | entry |
|---|---|
| The simulator's design, and what it found | [simulator](simulator.md) |
| Checking promises from outside, at full load | [checker](checker.md) |
| Generating load without distorting it | [load-generator](load-generator.md) |
| How the benchmark's makers quote after a price jump | [requoting](requoting.md) |
| What reviews found, and what was left as it is | [review](review.md) |
| Whether seven eased checks were rightly eased | [loosened-checks](loosened-checks.md) |
