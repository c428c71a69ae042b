# How admission finds the level

## The problem

Fourteen workers must each answer at once, and together give every holder its max-min share, with up to
110 ms between them. The starting design was a deficit per holder and a level from demand histograms. It
left open a lone burst in an idle venue, the onset of a flood, pulsing and crowds. I worked on those in
virtual time (`crates/admission/tests/venue`): fourteen real instances, three topologies, and the promises
checked from the record of verdicts.

## Choices

**Gates instead of a cap.** A cap per holder in a calm venue refuses a lone burst, which is promised. So
nobody is limited until an imagined queue of all offers, served at capacity, is 60 ms long. The promise
needs 50. In the overloading signal, the venue then admits this many thousands a second in each 10 ms:

    1619 1614 1621 1045 400 397 399 391 394 403 ...

That is 43,000 messages over capacity, of which 20,000 are required by the promise.

**Histograms that are never rebuilt.** Each copy moves its holder between bins, so no step scans holders.
`examples/cost.rs`, on a busy machine and so for steering only, first gave about 40 ns a copy with 40
holders, 340 to 410 ns with 600,000 hit at random (cache misses), and no step over 0.13 ms. Summing
unlimited copies by sender before entering them took the first figure to 8 to 14 ns. It also moved the
first touch of a holder's page into the step: 600,000 holders that all appear within 2 ms of a cold start
cost one step 15 to 78 ms. A limited copy costs about 54 ns.

**The floor test has a short memory on purpose.** The promise looks back one second, at a rate that
depends on the next two. A token bucket with debt can be stricter than that. Two staggered buckets, each
started afresh at most 0.8 s ago, with a rate from holders seen in that time, can only be more lenient.

**Usage is its own message, not part of a batch.** Refusals make no batch, and need no disk.

## What I guessed wrong

| guess | what happened | now |
|---|---|---|
| Replicas hold the same view of one deficit. | Views drift with small differences in level. A quiet key on one replica had 1,212 of its copies refused for a debt that its runaway sibling's replica did not see. A holder that moved region got 14% too little. | Starved keys draw on a deficit of their own. Debts are forgiven where the holder isn't sending, and in an overload's first half second. |
| Splitting a deficit by where the copies go is enough for spread holders. | With a share of 4 a second, all seven replicas took the next message at once, and the holder then got nothing for over 2 s. | Only a random 2.5 shares of a spread holder's copies are considered. |
| The trim may go as low as it likes. | A crowd spent its savings at the onset, the trim wound down to cancel that, and 83% of capacity was used afterwards. | It stops at one half. |
| A backlog always means too much load. | On a host busy with other work, shedding cured nothing, the capacity spiralled down and quiet holders were throttled. | A modest rate is kept until the backlog passes 0.5 s. |

## Savings

I ran 240 random venues (capacity 100 to 30,000, up to four groups, any route and topology).

| a deficit saves | venues that broke `unfair` |
|---|---|
| 2 messages + 100 ms, before the second fix above and with a looser floor test | 15 |
| 2 messages + 100 ms | 4 |
| 3 messages + 100 ms | 9 |
| **2 messages + 150 ms** | **2** |

None broke `wrongly_throttled`. The two that remain are seeds 17 and 221 of `tests/venue/random.rs`, which
runs the first 16. In seed 17, one of 412 spread holders on `global` got 44 where 38.7 ± 5 was due. Seed 221
has as many holders as its capacity of 143, and admitted 136% of it.

## Where `unfair` cannot be met

It compares totals over 2 s. A holder that sends its whole demand in one pulse a second is "over its share"
by totals, so a steady holder's part is computed as if the pulser had been served in full. With 100 ms of
savings and a 30 ms pulse every 300 ms, a steady holder got 4,494 where that reading gives 3,662. Letting
holders bank a whole period would fix it, and would break the same promise for a holder that rests and then
floods steadily, which looks the same when it starts. It would also let every burst in whole. I kept shares
as rates. Over periods of 0.3 to 1.5 s, a pulser got between 0.19 and 1.00 of a steady holder's share, and
the venue used 97% to 102% of its capacity.

## What was not measured

I wrote the starting design's second stage, a replicated round robin in the executor, and dropped it
unmeasured: it needs every entry decoded and regrouped, and its queues in each snapshot, and the leader's
paced lane for heavy cancels does that job with neither. So there is no figure for it against admission at
the edge alone.

My runs on real processes were all at a load average of 45 to 140 on 32 cores, and give no timing. In them
`signal-overload` throttled the forty and nobody else, and `cheat-reconnect` passed with equal shares.
`flood` and `cheat-keys` broke `unfair`, with stalls of hundreds of milliseconds in the processes.

## A stall was made up twice

The audit once saw 110 to 112% of a capacity of 1,000 in a 2 s window. A later record showed more than the capacity admitted
just after copies had stalled for 200 ms. In virtual time a stall of 150 ms gave 110.8%.

Deficits save 150 ms, so they make a stall up when its copies arrive. The trim had meanwhile counted the first 120 ms as an error
and raised the level. It then took the gap for the end of the overload, and ignored the clump that followed as an onset. Now a
shortfall counts only at the next refusal, and not at all after a gap. The same stall gives 105.2%. One of 500 ms gives 108%, and one of 700 ms 114%.

## A stall paid a holder that used every replica

The audit's holder with six keys and eight gateways got up to 15% over its part, always just after its client had stalled. The
stalled copies reached seven replicas at once. Each had heard nothing recent of the others, took the holder for its own, and spent
all of its savings and all of its keys' relief.

| in virtual time, on `metro` | worst error after one stall of 150 ms | of 300 ms |
|---|---|---|
| Before | 11% | 28% |
| Half as much relief; or none while in debt | 10%; 11% | 28%; 28% |
| Each replica saves only its part, once the holder is hot in the short window | 11% | 23% |
| The same, also when it is over its share in the long one | 8%, but pulses through every replica fall short of theirs | 12% |
| **That, with a quarter more savings** | 9% | 13% |

I first blamed the relief alone, since it overdraws the deficit. Stalls of 100 ms every 700 ms went from 14% to 8%.

## Two more figures

In virtual time, with `signal-overload`'s traffic, first-come admission throttled 3,857 of about 5,600 quiet cancels in the burst, and fair admission none.

A deficit saves only two messages of a tiny share. In `cheat-wake`, where a share is under two a second, 15 of the quiet group's 19,786 messages came too close together and were throttled.
