# The clock never goes back

## The problem

Up to 0.3.0 a cold start leapt to the wall clocks however far they were, and `set-clock` undid a wrong leap by setting the
clock back in a new epoch. Times then came twice. The engine kept a list of spent times so that no key ran again, but it had
to guess whether each gap in its past was an outage, through which gateways had told the time, or a leap. It guessed by size.
On clocks 25 s ahead, after an outage of 46 s, a withdrawal got `expired`, and a copy of it ran after `set-clock`.

Two chains can be the same, block for block, and need opposite answers
([the bug](bugs/clock/key-of-an-outage-ran-after-expiry.md)), so no better guess exists. Ten owners of state each had a
method to rewrite their times, and about two dozen entries of this journal mention a set-back.

## Options

If the clock cannot go back, a wrong leap is for good. So the question is when to leap.

| option | verdict |
|---|---|
| Always leap, and ease a wrong leap away | No command is ever needed, but a clock that is a year out costs two years of wrong dates, and ends every grant |
| Never leap, and trade on behind the wall clocks | Grants and dead-man switches that have ended in real time would still stand, while orders match |
| Leap by 5 minutes at most, and then wait for `set-clock` | The first plan. If the clocks were wrong, the venue is left 5 minutes ahead for nothing, and each restart adds 5 more |
| **Leap if that is under 5 minutes, and otherwise not at all** | Chosen. Clocks that are put right leave no trace, and the venue opens again with no command |
| Believe clocks that the kernel calls synchronised, or time the outage by a boot clock | Not built. The first believes whatever misled the time server, and the second says nothing after a power cut |

Only the first two spare an operator the command after a long outage. Nothing inside the venue can tell a day's outage from
clocks that are a day out.

The leap of up to 5 minutes stays, though it can fire timers that much early. Clocks that are all 4 minutes ahead and an outage of 4 minutes
leave the same disks and readings, and a venue must come back from the second by itself.

A new venue has no time yet, and the manuals before 0.4.0 promised that an upgrade resumes by itself. Those two follow the wall clocks however far.
So at first did a restore, a forced start and `up`, since an operator is at hand. But [nobody asked that operator](bugs/clock/starts-followed-wrong-clocks.md).

A restore is the hard one: it discards blocks, so a clock that runs on from the backup is among used times.

| option for a restore | verdict |
|---|---|
| As a cold start | A cancel or an exit that expired in the undone blocks could run if resent before `set-clock`. Not used |
| Make no block until the operator confirms | `set-clock` is itself ordered in a block, and nobody could cancel |
| **Leap as far as the operator's own clock agreed when it planned the restore** | Chosen. That is past every undone block, and a wrong leap takes that clock and four others |

The time is in the cluster file's `restore.backup`, between the two parts that 0.4.0 reads. A forced start has no such plan, nor has a restore
on the replicas' own clock. Its survivor may have been away for a day, or its clocks may be a day ahead, and the disks and readings are the same.

| option for a forced start | verdict |
|---|---|
| As a cold start | Tried, and undone. [An expired cancel ran](bugs/clock/expired-cancel-ran-after-a-forced-start.md), with every clock right |
| Leap by 5 minutes, and then wait | The same, for a survivor that lags by more |
| Make no block until a second flag confirms the clocks | Safe both ways, and not built. The released command would no longer start a venue after 5 minutes |
| **Leap as far as four wall clocks agree** | Chosen, as in 0.4.0. A wrong leap takes four wrong clocks |

## Saying so

Each seal states the clock's state, so a new leader, the engine and the gateways are all told. The engine closes as for a stop.
Released clients fail on a rejection or a refusal that they do not know, so it rejects with `Stopped`, and gateways refuse
with `Invalid`, the one refusal that carries its own words.

An executor replays commands at a start, and by my reading one that it ran within 50 anchors of the newest could have confirmed the next
leap. The order now names its block, and a primary ignores those from before it joined.

## Easing

A lead of 5 minutes took 100 to ease at 5%, and Hyperliquid's nonces are refused while it is over 10 s. At half speed it
takes 10. Stopping the clock would take 5, and would stop every timer. The SDKs, released ones too, read the time about twice a
second and run it on at full speed, so at half speed they are about 250 ms ahead, of the 1 s that a key may be. Gateways and
workers are told the pace.

Easing waits for `set-clock`. Wall clocks that step back may be the wrong ones, and a running venue follows no leap.

A follower that is cut off misses some of the easing, and would bring its lead back on becoming leader. So it drops any lead of
over 1 s on its leader's reading.

## What stays

Stored history has set-backs. The frozen rules replay them, the DAG's verifier works their anchors out again, and the index
pages through them. The import brings the spent times, which the clock still skips when it comes to them. That is 30 lines
where there were 207, besides the ten methods.

## What I got wrong

- The leader used to wait a second after a cold start on slow clocks. Without that wait, a gateway could serve before a worker
  had told it the new time, and 1 seed of 4 had a key rejected as from the future. Telling the gateways that use a worker at
  once did not mend it, since in an outage none does. Now every linked gateway is told.
- Gateways first refused every order outright while the clock was unconfirmed. But the clock has not moved on, so keys from the
  last 10 s before the outage are still alive, and a retry of one that had run was told `invalid`. An independent test, by a model,
  found that. The key is now looked up first.
- The first draw of leaps in the simulator came while the venue was being founded, and expired the founder's keys.

## Cost

One command after an outage of over 5 minutes. A wrong leap that the operator confirms takes twice its length to ease away, or a restore.
