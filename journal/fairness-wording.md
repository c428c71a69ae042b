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
