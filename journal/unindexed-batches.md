# Workers index a peer's heavy batch only when they need it

## Problem

Each worker unpacked every peer's batch, and put each key in its duplicate filter. In a profile of one burst of a million cancels, that was about 650 of the 1,440 ms that
the seven workers' threads used. Nearly all of it was for nothing: a maker's keys come through one replica, once each.

The filter does more than save room in batches. A retry that it misses counts against its holder's share. It can also be throttled although its key has run. And when copies of one
key pass several workers at once, every worker must see both, or it counts the demand twice.

## Options

| option | verdict |
|---|---|
| Leave heavy batches out of the filter | Tried before, and took a burst's p99 from about 400 ms to 295. It gives up all three things above, just when a storm comes |
| Index them when the worker is idle | Not built. The filter would lag in a burst, which is when clients retry |
| Learn from the reports of usage which senders use two replicas | Not built. It needs no new message, but reports may be lost, and leave out pulls and second copies |
| A quicker filter | Not built. By arithmetic, unpacking, hashing and one probe are 35 ns at best, where it took 90 |
| **The author lists the groups of keys in a batch, and peers index it once a key of such a group turns up elsewhere** | Chosen. The filter's answers do not change |

A group is one sender's keys of 8 ms. The list is a message of its own, sent at the cut. If it is lost or overtaken, the batch is indexed at once, so nothing rests on it. Release 0.5.0 cannot
read it, so it begins at `finalize`. A batch with under four entries a group is not listed.

One thing is not exact. A worker tracks only senders that a peer has listed. So where a sender's very first listed batch repeats keys that came another way just before, that demand is counted twice.

## Costs

- A worker keeps the packed batch for its keys' 10 s. By arithmetic that is about 25 bytes an entry, where the filter took 10 to 18. Reading it back from the log would save that, but a snapshot may have let it go.
- In a storm, the workers that get the retries index the originals as before, and the others still need not.
- An engine's refusal makes every worker index its batch. So a lasting overload gains little.

## A wrong guess

I first kept the groups in an ordered map. In `flood`, where each maker uses all seven gateways, searching it was 7% of the workers' time. They are now in a ring of small hash tables.

## Evidence

`story/retry_storms.rs` sends each of 30,000 cancels twice. After 30 ms, no retry enters a block. Sent at once, both do, and nobody is throttled though the copies exceed the capacity. It also
plays an overload, and six faults. It passed before the change and after it. `burst-retry-storm.toml` is the same on real processes. [A gateway's turn](a-gateways-turn.md) has the timings.
