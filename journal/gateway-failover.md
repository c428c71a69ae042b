# How a gateway fails over without making things worse

**Problem.** A gateway must leave a failed worker or executor within 250 ms, with no help from the client.
But on a machine that is short of CPU every node looks failed now and then, and each remedy adds load.

**First design.** Warm links go to three replicas: home, one neighbour and one in another region. More are dialled
one at a time, and only while there is no good spare, so links grow with the gateways alone. A node is left
when its link drops, after 80 ms of silence, or when it says that it is unfit. Traffic goes home after a
second of good health, and its marks go first.

A copy that was sent to a node that then failed is *in doubt* for good: it can get an outcome or `InDoubt`,
never a refusal. A property test checks that under random faults.

The figures below come from runs on an oversubscribed machine. That makes them useless as timings, and good
at showing feedback loops.

| first version | what it did | now |
|---|---|---|
| Every copy sent again skipped the duplicate filter (4c15da4) | 8% of block entries were duplicates in a starved `calm`, from workers that were only late | Only a dropped link does that. A slow worker's batch that reached the next worker is waited for (4451b5b) |
| Any copy unanswered for 100 ms was looked up, every 100 ms (4c15da4) | In a starved `signal-burst`, 873,000 look-ups in half a second went to executors that were already behind | A copy that a healthy worker took is first looked up after about 2 s. A change of executor still looks up all. Not measured again |
| The venue's clock was the last anchor's time plus what had elapsed (4c15da4) | With executors over 1 s behind, 70,000 honest keys were refused as coming from the future | The estimate keeps running at the speed of real time, up to 10 s ahead of the executors |
| After an outage, the first worker to recover was taken (4c15da4) | Seen by reading: a change of leader could send every waiting copy again | A spare must have been good for two round trips |

A long gap between two of its own turns is not held against its peers, so a paused gateway moves nothing.

**Still open.** In that starved `signal-burst`, gateways left slow workers at the peak and sent 188,000
copies again; 4% of block entries were duplicates. A gateway cannot tell a starved worker from a frozen one
in 80 ms.

## Judging by progress

**Problem.** The design above believed what peers said. With three replicas cut from the rest, a gateway whose three warm
executors were those three answered `unavailable` for as long as the cut lasted. A node that limps sends heartbeats on time.

The options were weighed by argument and in the gateway's own tests. None was timed.

| option | why not, or why |
|---|---|
| Resend all cancels after 40 ms without a commit | A takeover or a burst looks the same, and every gateway would double its load just then. Kept only within a budget |
| Ping the worker | It finds a frozen worker, but not one that is cut from its peers |
| **Ask the executors whether the venue has gone on without the oldest copy** | Exact, and free while all is well. An idle venue does not go on, which the budgeted second copies cover |
| Try a suspect or barred worker with a few cancels of its own | Built first. A cancel that is sent only to a sick worker can break the three-block promise long after the fault began |
| **Try it with second copies, and time both reports** | No client waits for it. It costs a few duplicates, and needs cancels |
| **Four warm replicas** | Any quorum includes one. Spare executors now report once a block in place of every five paces |

For clients, a second copy at twice the usual wait is the retry storm when the venue is what is slow, since every quiet
client has saved up its few percent. So a client starts with no savings, and pings decide whether its gateway has failed.

The longest recent gap between blocks was first taken as the measure of slowness. One outage then made the next be
reported late, which the property test found. The second longest of eight is used.

## When several parts are sick at once

**Problem.** At full load, cancels behind three cut-off replicas had a p99 of 316 ms, and those beside a replica that limped
as a whole stayed at 77 to 85 ms against 31. Both were reproduced in the simulator's virtual time, with seven gateways on
`continental` and a cancel every 2 ms at each. Steps in order, with the leader among the three:

| change | p99 in ms | what was still wrong |
|---|---|---|
| None | 251 | The oldest copies had been committed, unreported, so each probe settled one and showed nothing |
| Probe a later copy too | 216 | Distant executors are barred for trailing, so a barred one that stood still was as good a last resort |
| An executor that stands still is behind | 181 | Copies were left to a spare that had been cut off too |
| Leave copies only to a good spare | 110 | |

With 3 ms syncs it was then 161, since the later copy was sometimes one of those committed. Probing the first that was sent
after the last delivery gave 123. Second copies to every warm spare were weighed and not built: each takeover would pay for them.

A spare that declined nothing was taken to have won the race, but so it seems when the spare is the one cut off. A healthy
gateway then moved into the minority, and its p99 was 345 ms. Now the spare's executor must have gone on, and it is 65.

The limp showed only with syncs of 3 ms, where a stop of 60 ms is within the patience: 87 ms against 36. A trial timed its
samples by the executor in use, which limped too, and all other cancels by the shadow. It then took all workers to be slow,
for good. With the quickest report for both, and a second trial before that verdict, it is 37 to 40.

## A replica that knows it is cut off

**Problem.** All evidence against a worker came from commits, so behind a partition that held the leader, a gateway moved only after the
takeover's first commit, up to 92 ms after the new leader took office. `sick-partition` gave 218 and 188 ms, against a limit of 150.

A primary knows within 40 ms that it is out of touch with every quorum, and a peer's word may count against it. Its workers now pass that on.
Acting on it after 4 ms made the simulator's p99 250 ms: the gateway moved to a cut-off replica whose word was still on its way, and that worker
turned the copies away as duplicates. It now waits for the longest one-way trip, and sends such copies again at the next move. The simulator
gives 100 to 112, from 108 to 141, and real processes 126, 137 and 119.

## Feeds

A subscription is only a cursor into the chain of blocks, and nothing is queued for it. Resuming, catching
up, reading slowly and crossing a change of executor are then one code path: a block is streamed, fetched or
already on the shelf. An agent's right to read is asked of the engine again before any block that holds a
grant or a revocation naming it, so the gateway holds no copy of the rules of authority.

## The thresholds

When a worker's oldest copy has waited 1.5 times the usual, and at least 40 ms, the gateway sends its cancels to a spare
too. If the venue turns out to have gone on without that worker, the gateway leaves it and sends its copies again. When
a worker has only become slower, a few messages go through each spare as well, to compare them. The gateway leaves a
worker that a spare clearly beats, and an executor that lags the others. It tries them again after 1 s, doubling with
each relapse to 32 s.

A gateway holds copies through a failover, and gives up after about a second without a block or a healthy worker, or up to 5 s
when everything is slow.

A gateway takes no new logins, and says `Goodbye` to each client once that has nothing in flight. After about a second,
or about four on `global`, it takes no new messages: the client sends them elsewhere after the `Goodbye`, or they are
refused as `Unavailable`. Its HTTP port closes after 1 s. It exits once every request is answered, and after 8 s at
most.

## Gateways that are all busy

In 14 s of `peak-hour`, clients left their gateway 1,322 times, and most such connections carry 100 senders who then log in again. On separate machines that made
555,000 logins in 15 s. None of the 1,322 gateways ailed or lacked blocks. Their pings were late by 20 to 60 ms, so the second gateway sometimes answered first. Only eight
prompt pings clear a gateway, so two such defeats a second apart were enough.

| option | result |
|---|---|
| Leave only if the first's pings are on average over 2.5 times as late as the second's | Still 2,137 moves, on a busier host. The second's pings are few, and wait behind none of the client's traffic |
| Swap the two instead of leaving, which costs no login | Not built. It leaves a limper as the spare |
| **Ten times as late, or silent for 0.5 s, or shown by its own answer to ail or lack blocks** | Of 100 scripted clients with two busy gateways none leaves, where 98 did. All still leave for one that is not busy |

A first version also left when the second showed three more blocks than the first's *last* answer, which is only the older reading: 70 to 98 left.
In 16 s of `peak-hour`, once each on one host, moves fell from 1,450 to 592. The last five seconds ran 636,000 messages a second against 598,000, which one pair does not prove.
The moves that are left were, in the few that I read, from pings 35 ms late to pings 2 ms late. Traffic is diverted as before, so no message waits longer for a gateway that has failed.
