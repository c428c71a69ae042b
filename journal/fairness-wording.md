# The contract's wording of fairness, and how the checker reads it

## The problem

Fourteen known issues broke fairness. A model of seven designs showed that some of them break the old wording under any
design: a venue cannot see when a copy was sent, a message cannot be admitted in part, and a crowd can join in the middle
of a slice. Admission is about to be rebuilt, and it needs a judge that a right design can satisfy. The danger is the
other one: each excuse is a place for a real breach to hide. So the checker changed first, against the old admission, and
each excuse came with a planted breach that it must still catch.

| the contract now says | the breach that must still be caught | test in `check/tests/planted` |
|---|---|---|
| A stall on the holder's own link excuses a throttle | A node pauses for 400 ms, and throttles its backlog | `excuses::a_node_that_pauses` |
| An admitted copy over the floor excuses one under it | All of a burst is refused | `excuses::a_burst_may_not` |
| A take may be cut | Every take is cut at the floor while the venue idles | `cuts::an_idle_venue`, `cuts::a_cut_take_offered` |
| Bounds widen by one large message | A sender of 200s, due 55 a second, gets none, or one every 2 s | `fairness::bounds_widen` |
| What cannot be told from the floor may be admitted | One flooder gets 1.13 shares | `fairness::what_cannot_be_told` |
| A slice ends where a group starts | Old flooders keep their level | `fairness::a_slice_ends` |
| A refusal may come after ordering | It runs after a restart, claims its key, or was acknowledged | `refusals::` |
| A cancel is throttled promptly, or not at all | One is held, and refused after 1 s | `excuses::a_cancel_or_an_exit` |

## Choices

- **Excuses are settled in a pass of their own.** Shares are judged a second at a time, on all cores. Settling there would
  let one admitted copy excuse a throttle on each side of a second's end. The pass reads only the holders that have a
  throttle under their floor, so a clean run skips it.
- **The whole of an overload is the sum of its windows,** laid end to end. Working out one max-min part over the whole
  would need every holder's every slice in memory: 600,000 holders for a minute are 7 GB. The sum lies between the part
  and the sliced part. Up to 2 s at the end are judged only as windows.
- **A cancel's arrival is the latest that the record allows:** when the block after its `arrived` was first seen. Counting
  from the send would blame the venue for a flooder's own full socket. The price is a block of slack.
- **"Did not run" is judged by heights.** If a key ran in a block that every copy that was not refused had already seen,
  a refused one ran. The outcome's `duplicate` flag would say more, but a gateway's own second transmission also sets it.
- **A group starts or stops only if it has no steady rate.** A burst on top of a steady rate ends no slice. That is the
  stricter reading.
- **A cut is a `Detail` in the block,** beside the cost, so the checker needs no new event.

## An independent reading

A model that had written none of this held the checker against the contract, sentence by sentence. Each planted breach above is
caught, and no other check of fairness is looser than 0.3.0's. But it wrote two real breaches that passed:

| breach | cause | now |
|---|---|---|
| A client leaves a deaf gateway, and is throttled under its floor elsewhere as the deafness ends | Copies that died with the link counted as released | Only a copy that got a reply, or ran, was released |
| A flooder's takes are all cut at 1.15 shares | Each passed test 1 with 170 ms at the cost of its cut, which raised the upper bound | For `unfair` it offered 32,768, so it is not near its floor |

It then changed the new rules in 66 ways, one at a time. The tests missed 19, among them excuse B's window and its "as much
cost", the venue's bound over a whole overload, and which edges belong to a window. With seven more tests, and more cases in four, they miss two: the tolerance of an
overload that is sliced only in part, which is 5 messages, and the joining of two overloads that lie end to end.

**What it still cannot see.**

- A holder that sends pulses of single messages, over 100 ms apart, is not over its share throughout. [One that sends large messages is](bugs/testing/seldom-sender-starved-unseen.md).
- A late throttle is timed from the `arrived` that the venue reports, and a cancel that is held and then refused as `unavailable` is not timed at all.
- No stop order exists yet, so nothing checks its cost.
