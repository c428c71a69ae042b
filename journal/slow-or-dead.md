# Telling a slow venue from a dead route

## The problem

A gateway leaves a worker that delivers nothing, and sends its copies again. When the whole venue became slow, gateways did that too, and
so added load just when there was no room for it. With every link slowed by 300 ms, seven gateways moved 96 times in the simulator. In
a burst on narrow links they changed places with each other. An earlier try had doubled their patience at each move, and gained nothing.

The log did not say why a gateway moved. It does now, and one run of each story then showed four causes, none of them a lack of patience.

| the log said | what had happened |
|---|---|
| Its replica is cut off | When all links slow down at once, every replica hears nothing for a moment and says so. The spare's word was delayed like everything else, so the spare seemed well |
| A second copy was committed first | The first copy was. The spare had declined the second, and that word was on its way too |
| Its replica has fallen behind | Only its executor had. In one long seal, some executors finish 100 ms before others, and their gateways then left sound workers |
| Another was quicker in a trial | A maker's cancels waited in the heavy lane of the worker in use. A trial of the same cancel takes the light lane at a spare. So in any burst, every spare won |

## The rule

**A route is dead only if another has shown that it is better, on equal terms.** That a spare has said nothing counts only if its replica has
been answering probes promptly since. A cancel that later ones have passed, at the same worker, is left out of trials: it measured its holder's
queue and not the route. The verdict by the executor alone is deleted, since probes show whether the venue has gone on without a worker's copies.

None of this needs a new message, and the probes were already being sent.

## Each change by itself

Every link is slowed by 300 ms for 6 s, in the simulator, with 2,000 messages a second. One seed.

| | moves | copies sent again | cancels' p99, where 1,222 ms is the least |
|---|---|---|---|
| Before | 96 | 2,986 | 1,304 |
| A spare must have answered before a cut counts, and no verdict by the executor alone | 11 | 1,316 | 1,525 |
| The same before a second copy counts, and trials ignore copies from before they began | 0 | 0 | 1,222 |

With 30 and 100 ms, moves went from 7 and 67 to none, and the p99 from 144 and 536 ms to 142 and 422.

Leaving passed cancels out of trials matters only in bursts:

| | moves between workers | quiet cancels' p99 in ms: in the flood, the next 2 s, then | MB between sites |
|---|---|---|---|
| A burst on links of 100 Mbit/s, before | 10 | 64, 33, 26 | 149 |
| After | 0 | 64, 33, 26 | 148 |
| A flood with Reno and 1% loss in which the leader dies, before | 23 | 172, 109, 93 | 274 |
| After, with the other changes | 6 | 86, 111, 54 | 248 |

Two of those six leave the dead replica and go back to it.

## Two gaps that other seeds showed

The stories passed on two seeds, and failed once unrelated changes moved their timing.

| gap | change | seeds of six that sent copies again |
|---|---|---|
| With 30 ms added, a batch reached the leader just after the anchor that was taken as proof against its worker | That proof waits as much longer as probes of the other replicas take | 5, then 0 |
| Just after a stall of all executors, a spare answered promptly while look-ups were still settling the old copies | A late answer counts for another 68 ms | 1, then 0 |

## What was not kept

| option | result |
|---|---|
| A verdict that the venue has gone on without a copy needs a spare that answers promptly | No change with 300 ms added, and 30 ms would pass for prompt |
| A second copy counts only if it was committed within twice the patience | Not run. With 30 ms added, the first copy is committed within that time too |
| Workers vouch for their own batches | Not built. A worker that limps would vouch too, and it needs a new message |

## What is left

A gateway still moves to a far executor whose blocks come 8 ms sooner, and its notices then cross the narrow link. That happened twice in the flood with Reno.

All of these figures are the simulator's. I did not run `real-links-100` or `real-loss-reno` before and after.
