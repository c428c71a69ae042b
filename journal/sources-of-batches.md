# Where an executor gets its batches

## The problem

An anchor names batches by digest, and commits once any four replicas hold them. This replica's worker
may not be one of the four, or may be dead, frozen or still repairing itself. A failed or lagging worker
must add nothing to the gap between blocks, so the executor cannot just wait for it.

## What was built

Workers stream batches to the executor as they arrive, before the commit, so in the normal case a commit
finds everything in memory and costs no request. What is missing is fetched, a lane at a time and up to
2 MiB ahead.

The plan was to dial another replica's worker only when the home one failed. A dial is three round trips
with TLS, 48 ms or more between regions, on top of the time to notice. So the executor keeps an idle link
to every worker, and a change of source is one message. The home worker streams all the while, which gives
the sign for coming back at no cost: it passes on a batch from another replica.

## What went wrong

The first version (d44bac5) left any source that held up an anchor for 25 ms and two round trips. Scripted
tests, whose answers take no time, passed. In `failover` on a machine at load 80, the three replicas of the
restarted region changed source 78, 120 and 148 times, ran mostly under 35,000 messages a second for ten
seconds, and fell further behind. Each change asked the next worker for the whole read-ahead again, which
made that worker late in turn.

Slowness and lack are different things. Since 84e82c4 an executor that is catching up waits 300 ms for a
silent source, and 25 ms for one that has said that it lacks a batch, and does not go home until it has
caught up. One that is serving still moves after 25 ms, when it has little to ask for again.
