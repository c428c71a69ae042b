# Which answers to overload are needed

## Replaced

| was | now |
|---|---|
| Each worker's estimate of the cluster's speed | One [committed figure](working-capacity.md) |
| Workers' gossip of their lateness, and a rule for one that is late alone | One number in each primary's gossip |
| A backlog from the difference between lanes | The leader knows what it holds |
| Bans, and rations for full workers | Rations alone |
| Four leaky buckets | `types::bucket` |
| The first-come baseline, as a feature of the worker | A model in the tests |

Rations alone failed three ways before they passed, all in virtual time. One that was not renewed held a holder below a share that had risen, so
workers now answer each report with a new one. One sized to the holder's part at that gateway starved its quiet key. At a share of 98 a second one
gave 176 messages where 196 were due, so shares under 300 a second get none. On real processes, `flood` then had refusals at 11 ms p99 and quiet cancels at 41 (fb14012).

## Taken out one at a time

Each part of the deficits was switched off by itself on fb14012, under 40 of the tests in `crates/core/admission/tests/venue`. Where all
passed, I also ran 240 random venues, of which seeds 17 and 221 fail with nothing switched off, as they did before.

| without | tests that fail | what breaks |
|---|---|---|
| The trim | 3 | A waking crowd exceeds the capacity |
| The short window | 5 | A signal is not held to capacity within 50 ms |
| The floor test | 2 | A waking crowd, and random venues |
| The rescue of starved keys | 2 | A runaway agent starves its owner |
| Rations | 2 | Full workers stay full |
| Markups | 2 | A costly holder gets several shares |
| Each replica's own part of a deficit | 1 | A stall pays a holder that uses every replica |
| The draw among a spread holder's copies | 1 | Random venues |
| Forgiving debts as an overload begins | 1 | Random venues |
| No savings for a hot holder at the onset | 1 | A signal is not held to capacity within 50 ms |
| Skipping reports that arrive together | 1 | A worker that wakes throttles |
| Borrowing levels while a sibling is down | 1 | `unfair` |
| A longer burst for small venues | 1 | A stall's copies are throttled |
| Averaging the trim between replicas | 0 | Two more random venues |
| A gate for each class | 0 | One more random venue |
| **Forgiving debts where the holder isn't sending** | 0 | Nothing. **Deleted** (6b13fe1) |

I expected more to be needless. There are five mechanisms now, but the deficits keep these refinements, and with cost added the
code has grown, not shrunk. The pacer still has two laws, one for a burst and one for an overload; I have not measured the second in a burst.
