# Leaving rules 4 behind without harming a venue that runs on them

## The problem

Release 0.6.0 replays rules 4 with a frozen engine, and cannot serve under them. So it takes an older venue to rules 5 as it starts,
and that needs a stop. But the manual of 0.4.0 and 0.5.0 teaches a rolling restart, and some operator will try one. Reading the code
showed three ways in which simply raising `Rules::CURRENT` would punish that.

1. The greeting's oldest protocol follows from `CURRENT`. A node of 0.4.0 stops for good when a replica greets it with 10, so the first
   new replica would end the whole venue.
2. Release 0.5.0 speaks protocol 10 under rules 4 too, so it would link. A new leader would then move the venue to rules 5 unasked.
3. A start from rules older than `CURRENT` followed the wall clocks however far, which 0.4.0 had promised not to do.

## How a node tells

Release 0.5.0 cannot be changed, so the question was what it already gives away.

| option | verdict |
|---|---|
| The node's own data has no mark `needs-rules-5` | That is also true of every node in an upgrade with a stop |
| A peer's greeting still offers protocol 9 | Our first guess. But 0.5.0's gateways always offer it, and so does every node between its start and its first commit |
| Link, and look at the anchors | The node has then opened its log, and may have voted |
| Read the metric `rules` at the admin ports | Exact, but nodes need not reach each other's admin ports |
| **A primary says that it is trading, and still offers protocol 9** | Chosen. A primary gives protocol 9 up in the turn in which it learns of a commit under rules 5, and says that it trades only after that turn |

Three things follow from that.

**A node asks before it opens anything** (`net/survey.rs`), unless its folder has the mark. It sends a greeting that names no protocol.
Every release answers that with its own, and learns nothing from it. The nearest primary is asked first, and another every 50 ms, so as
a rule a start costs one handshake. An old primary logs one warning for it.

An old primary that does not trade counts only if the node's own data is old too. We had first left that case out. But an operator who
goes on rolling leaves too few old replicas to trade, and the next four new ones would then have moved the venue. An empty node cannot
use that test, since a wiped primary of a finalized 0.5.0 greets in the same way.

**No link is made to 0.5.0 until either end has seen rules 5, and none ever to 0.4.0.** That covers a survey that reached nobody. The
check comes before the greeting's epoch is looked at. It also keeps two releases from founding one venue together.

**A node greets with protocol 9 until it has seen rules 5,** although it does not speak it. The constant `Rules::UNPROVEN` is that
state, and the genesis anchor keeps it. Once the venue has moved, a forgotten node of 0.4.0 is told that it is too old, as 0.5.0 tells it.

## The clock

The promise to follow any leap belongs to the releases before 0.4.0. Pinning the condition to rules below 4 was not enough: such a venue
now passes through an empty block of rules 4, and would have waited for `set-clock` there. Those blocks keep the time of the stop, so the
primary looks back over the anchors that share its tip's time.

That was still not enough, as [a stored folder showed](bugs/upgrade/leaving-rules-4-followed-any-clock.md).

## What was not done

Hyperliquid's adapter still knows the forms in which 0.4.0 made a stop. We deleted them with the other branches, and put them back: a stop of the venue
can be over within the 10 s of a nonce, and a resent request would then have been placed twice.

A stop could have gone straight to rules 6. It stops at 5, so that anchors are worked out just as 0.5.0 does, and that release can still
serve the result.

## Tests that catch a message sent too early

A node of 0.5.0 closes a link that brings it an unknown message. The sender dials again and clients notice nothing, so the old test of
the live upgrade would have passed. It now reads every node's log for that cause, and has a client at each gateway that uses every feed,
most reads, stops and a dead-man switch throughout.

In the simulator, a node that plays 0.5.0 runs today's code. A frozen copy of the messages between nodes would have cost over 1,000 lines.
Instead the simulator knows how many kinds of message that release had, and lets the frozen types read the actions, queries and answers
inside. It does not see a field that is added to an old message, or any file.
