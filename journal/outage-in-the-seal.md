# A seal says the outage

## The problem

The engine reopened by the gap between two blocks' times. Where that gap hid an outage, the leader withheld seals until it
showed, by six rules. Two cases were still open. After 8 s down, on clocks 9 s slow, the first take filled an old quote. And
while a shard's workers were cut from each other, blocks went on and its makers' quotes were hit. The rule for a shard without
workers also slowed every other shard, the oracle and the operator to one block in 3 s.

## The design

A seal has `blocked_ms`: for how long makers could not cancel. The engine reopens for that or for the gap, whichever is longer.
A cold start always says at least 1 ms, and so reopens for 2 s. While a shard is out, each seal says so again.

**Who says how long.** A replica that was cut off sees an outage where there was none, and may become leader. So each primary
tells the others what it sees, and the leader takes the least. One that has never seen the venue whole says nothing, or a
rolling restart would keep the count at zero.

**A shard is out** if it has under four workers, or if two of its workers have cut cancels since its last certificate and still
wait. One is not enough: a worker that is cut off keeps its last batch for ever, in a shard that may be idle and well. A gateway
sends a stuck cancel to a second worker, so a real fault soon has two.

**The bytes.** Anchors name each other by hash, so old seals must encode as they did. The new fields follow only if a second bit
of the byte for `trading` is set.

| rule for withholding seals | now |
|---|---|
| Until an executor has caught up | Stays |
| Until each shard has four workers | Only in a new venue |
| For 3 s at a time while a shard lacks them | Gone |
| While a seal waits for votes, or for executors | Stay, as one rule. Later blocks would trade unseen by the makers |
| After a cold start on a clock that may lead | Gone |
| After an outage, until the gap is long enough | Gone |

With a shard out for 16 s, the other shard's prices now each run within 500 ms in the simulator, where blocks were 3 s apart.

## What failed

- **Timing a shard by its commits.** On disks that take 300 ms, batches commit only with seals, and a takeover left a shard
  without one for longer than the limit of 1.2 s. 2 seeds of 100 reopened with no outage. Certificates do not wait for the leader.
- **Letting only the leader remember.** With four followers frozen for just over 1 s, the end of the outage could bring a new
  leader, who found nothing wrong. 3 seeds of 12 missed gaps of 1,058 to 1,140 ms. Each primary now keeps an outage until a seal has said
  it, or for about a takeover's time.
- **Considered: empty batches as probes,** which would show a broken shard that nobody sends to. They would cost every idle worker
  a sync, and no maker is harmed before it tries to cancel.

## Checks

No record says an outage, since released clients could not read one. The checker and the audit place cold starts and lost
shards by the run's faults. A storm tells the checker nothing exact, so the simulator's witness reads the seals: each cold start
must be said, and no outage may be while blocks and batches flow.

## What is left

If every replica restarts on clocks that hide the outage, nothing knows its length, and the reopening may be only 2 s.

## What a replica remembers

A replica keeps an outage in mind for a moment after its end, for a new leader to say. It first kept its own view. Spokes that
had heard only a hub all saw one, so when the hub was cut off just after the links healed, a seal said an outage of 4 s that
had not been. A replica now remembers the shortest that any witness in reach tells it, as the leader goes by.
