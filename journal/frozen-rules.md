# Old rules are frozen by copy

## The problem

[Rules 3](rules-3.md) kept rules 2 inside the engine, which looked cheap. A release later there were 51 comparisons in 28
files, about ten more in disguise, and 900 lines that served only rules 2. Every change had to be written twice. And
`Engine::adopt` ran the migration from 2 to 3 at every rise, so rules 4 would have reset each market's settled value.
The next work rewrites the engine's tables, which no `if` can hide.

## The options

| option | verdict |
|---|---|
| More branches | No, as above |
| A copy that shares the live types, as rules 1 did | A new field in `Seal` or `Policy` would break the copy, or silently change what it hashes |
| Only a converter of snapshots | A killed venue has answered messages that no snapshot holds, and `verify` must run old blocks |
| **A copy with its own types** | Chosen. It costs lines that nobody reads: 18,300 |

The copy is 0.3.0's source. Only its tests went, its rows' fields became public, and it gained `export`. Cargo gives the
frozen types the live crate's name, so not even an import differs. We meant to cut the queries out too, and kept them: the
test of the import asks both engines the same questions and compares the answers.

`AnyEngine` is an enum and not a trait object, so a batch costs the live engine one `match`. The executor used to keep an
empty engine beside that of rules 1, and code that read it got the genesis without knowing. Now `live()` is an `Option`.
Old rules send no notices and answer no query.

## One import, from a sealed block of rules 3

The import reads the frozen snapshot's rows and nothing else, so it cannot depend on where a replica began.

Going straight from rules 2 to 4 would have brought rules 2 back into the live engine: takes without keys, markets with no
settled value, and from rules 1 a block that opens with records in it. So the leader seals one block with no messages
under rules 3 on the way, and the frozen engine does what 0.3.0 did. The DAG's `Upgrade` became a goal and a flag, in the
byte that it had.

A new venue's genesis used to be under rules 2, so that every build gave it one hash. Now the first anchor chooses the
genesis, and a new venue never runs frozen code. No replica compares headers at height 0.

What `dag` and `ordering` still ask of `rules` stays, since `verify` works stored anchors out again. Those are a few lines,
and a frozen sequencer would be a second copy of the DAG's types.

## Pinning it

0.3.0's engine was patched to record every call in its own tests. All 257,228 recorded blocks replay to their hashes, and
16,122 are kept (1.3 MB). A digest of the source catches the edit that no recording meets.

Nine recordings failed at first, and looked like a copy that differed. Their tests had called `halve_budgets`, which the
recorder missed.

## Named sections

A section that is empty is neither hashed nor stored. *Empty* first meant "as in a new engine". But then a changed default,
such as the policy's, would change what a stored snapshot means, and no hash would notice. So it must also be all zeros.

## Changed rows

An upgrade while trading copies the state ahead, and then needs each block's changed rows from this engine, once frozen.

| option | verdict |
|---|---|
| A log in each method of `Table` | A branch in every cancel, and a new method could forget it. Keys are not in a `Table` |
| Compare a snapshot after each block with the last | Copies a whole page of 1,024 rows for each scattered write |
| **Treat watched pages as shared** | Chosen. Reads and writes already branch on that, and every write passes there |

[The upgrade](live-upgrade.md) has its cost while it is on.

## The block that billed for tombstones

Seven replicas used to pool a guess at [such a block](bugs/upgrade/upgrade-splits-on-a-grant.md), and a wrong one changed
hashes that clients had read, in silence. Now they only ask for the header, and wait if nobody has it. They wait and do
not exit, since the others need their answer, and a follower with the header may still come.

The operator's way on is a restore from a replica's logs, which keeps every outcome and begins an epoch. A forced start was
the other candidate, but a start with all seven in reach is never forced. Restoring the archive alone would lose confirmed
messages.

## Faults during the switch

Today's nodes cannot trade under old rules, and teaching them would put old rules back into every role. So 0.3.0's own
simulator traded, lost power and wrote its disks out, and today's simulator starts on those (`story/upgrade.rs`). It kills
leaders at the anchors that change the rules, and storms follow. All three of its first failures were the witness's.
It looked for batches that were pruned before it began to watch, wanted the last old block to say the outage, and was blind
to cold starts until it was given the old anchors. Real folders of all three releases are also killed on their way
through the switch (`tests/upgrade/interrupted.rs`).

The import has not been timed on a large venue. It writes and reads the state twice in memory, while the venue is closed.
