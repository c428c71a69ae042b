# Hundreds of gateways, and replicas with cores of their own

[The last section](#the-last-builds-figures) has the last build's figures. Pairs are p50 / p99 in ms, each from one run. The floor is the
program that it calls the reference.

## The questions

One machine is full at 200 gateways ([relays.md](relays.md)), and its seven executors share their cores with everything
else ([sharing-one-machine.md](sharing-one-machine.md)). So these needed separate machines, for 462 core-hours in all.

| machines | build | question |
|---|---|---|
| 155 | c5e63933 | Do a seal's wait, the workers' links and the relays' tree hold with over 100 gateways? What binds once each replica has its own cores? What do 100,000 connections cost? |
| 131 | 4e1c5a46, with switches | Why are blocks slower with 100 gateways, and why do gateways keep changing relay? |
| 38 | Just before 09d3cabf, with its change | What do packets of 1,500 bytes cost? |
| 500 | 327803b3 | Does every promise hold with hundreds of gateways, in the burst, an overload, a lagging worker and a lost region? **I asked for 1,000, and no more than 500 were to be had** |
| 38 | 327803b3 | How far is the release from the floor? |

## Method

Each run had a fresh venue, a spare gateway and the full check. Clocks were stepped to one machine's at the start, over round trips of 2 ms.

- **Subscribers** are 2,000 or 9,000 of `signal-burst`'s quiet senders, with `feed = true`, one market and a connection each.
- **100,000 connections** are `signal-burst` with 85,000 quiet senders, one sender to a connection and `failover = false` for all but makers and snipers.
  There are two bursts, and the quiet reconnect at 14 s. With the SDKs' second gateway there would be twice the sockets, which I did not try.
- **Queries** are one trader's, of an empty account and a book: 200 a second over HTTP at up to 20 gateways, timed from when each is due.
  That client neither fails over nor logs in again, so in a lost region a fifth failed, and count as quick.
- **The lagging worker** had 2 s added to all that its machine sent, also to its own primary. That began 0.6 s before the file says.
- **The lost region** had its processes killed for 5 s, with its gateways and relays. Its machines stayed up.

In a usual run the host took 2 to 20% of the median replica, and 30 to 60% of the worst machine. So single p99s say little.

## What binds with cores of their own

The executor's thread, as on one machine. These are on c5e63933, with two workers a replica on machines of their own.

| workload | engine's threads | thousands in the first second | once settled | median executor, % busy |
|---|---|---|---|---|
| `sustained` | 1 | 1,187 | 660 | 88 |
| | 2, the default | 1,221 | 590 | 86 |
| | 4 | 1,127 | 620 | 88 |
| `sustained-3m` | 4 | 1,421 | 330 to 590 | 89 |
| `peak-hour` | 4 | 781 | 430 | 81 |

Each broke `unfair` and `wrongly_throttled`. Helpers gained nothing there, and half of a replica's cores were idle. The floor held
3 million a second at 31 / 210. `big-burst` took 421 / 681 beside the floor's 77 / 319, and `signal-burst` 49 / 88 beside 29 / 64.

327803b3, on other machines, carried all of `peak-hour` for 15 s, with 0.13% late at the client. In `sustained` it executed 1,500, 1,499, 1,379,
744, 234, 332 and then about 670 thousand a second, with the executor still 86% busy. **In both builds the rate halves once throttling begins,
and I did not find why.** The mix shifts to quiet senders, and the table of keys grows for 10 s. The engine's own refusals were few.

The aims were a median within 1.25 times the floor's, and 2.8 million a second. The medians are 1.2 to 1.6 times in `signal-burst`, and 2.2 in `big-burst`.

## A seal's wait

The median gap between blocks rose from 36 ms with 14 gateways to 48 with 104. A gateway that is once 10 ms behind with its input allows its
clients 25 ms in transit, in place of 3, for the next 500. Its sleep of up to 5 ms counts towards the 10. Among 100 gateways on shared hosts one is
nearly always in that state, and all wait for it. One that stays in it is judged slow, and sends its clients away.

[This patch](hundreds-of-gateways.patch) has the switches. There were 90 gateways of one core, and the relays' settings differed too.

| the longer transit | gap | quiet take | judged anew | logins | late at the client |
|---|---|---|---|---|---|
| **For 500 ms after 10, as it is** | 46 / 93 | 81 / 151 | 68 | 14,549 | 92 |
| For four times the lag | 43 / 109 | 80 / 155 | 31 | 6,983 | 2,437 |
| The same, after 15 ms | 42 / 102 | 85 / 168 | Under 22 | 2,481 | 904 |
| Never | 38 / 87 | 77 / 136 | 5 | 2,300 | 1,661 |

I kept the rule. The promise allows about 3,400 late at the client, and the others use up to 70% of that for a few ms of a take.

Of one-core gateways at the default pace, every one that carried over 10,000 copies in a run was judged slow at some time, and almost no other.
A maker that is sent away takes its load to the next. A pace of 4 ms halved the judgements on 500 machines.

**A few messages are late at the gateway in most runs with 90 gateways or more:** 1 to 30, and once 260, with 63% of a replica stolen. Those that I read had
waited 140 to 370 ms. That fits a gateway that stood still for longer than a worker waits, which I did not confirm. The checker cannot see such a stall, and counts them.

## Workers' links

They hold. With two shards at a pace of 4 ms, a worker's thread was 24% busy with 340 or 408 gateways, and 27% with 816. An executor's was 27% and 32%,
and its courier 14% and 24%. All 436 nodes were ready by the time that the last had its folder.

## The relays' tree

Books were right in every run, also when a root was killed in a burst. They miss the aim of 100 ms at p99.

| gateways | relays in each region | subscribers | age in the burst |
|---|---|---|---|
| 104 | 4, in two levels | 2,000 | 117 / 820 |
| 90 | 4 | 2,000 | 100 / 363, 88 / 356, 91 / 432 |
| 90 | 2, both roots | 2,000 | 49 / 117 |
| 90 | 2 | 9,000 | 65 / 194 |
| 408 | 2 | 9,000 | 100 / 381, 92 / 321 |
| 408 | 6, in two levels | 9,000 | 164 / 633 |

I first suspected the second that a source gets when it reports blocks and sends none. Relays' heights, read every 50 ms, showed otherwise: roots fell
up to 300 ms behind in a burst, and their children up to 600. A burst is about 20 MB in two or three blocks, each level passes on only whole blocks, and a tunnel carries
about 67 MB a second.

**Gateways changed relay 30 times a second.** They raced relays against their executor's header, which in a burst beats every relay by more than the patience.
So all were barred. With relays raced only against each other, 90 gateways moved 186 times in a run, against 549. What landed (09d3cabf) also dials the third
relay after a lag of 275 ms, or two that limp together would never be left. It is half a cure: 408 gateways still moved 900 to 1,750 times in a run, in herds, and often to
another region.

## Connections

| 100,000 connections | burst | with few | until 85,000 are back | the others' worst p99 of a second | late |
|---|---|---|---|---|---|
| 104 gateways, 15 load machines | 48 / 91 | 52 / 86 | 6 s | 281 | 10,348 at the client |
| 408 gateways, 50 load machines | 60 / 97 | 60 / 94 | Under 3 s | 96 | 14 at the gateway |

The runs with few had subscribers. In the first run, the p99 of those that came back was 10.5 s in one second. I did not try 100,000 on 14 gateways.

## A lost region

It broke `slow_failover` at both sizes. In the second after the kill, its own senders' cancels took 197 / 305 with 104 gateways, and 186 / 290 with 408.
The others' took 165 / 401 and 150 / 283. The longest gaps were 173 and 247 ms. The next burst met the region catching up, and its medians were 156 and 115.

## What is left, in order

1. Find why throttling halves the rate.
2. Send a block's levels and trades ahead of the rest, on the links' urgent channel. Books would then not wait for 20 MB of outcomes.
3. Leave a relay only for a lag that a subscriber would notice. The 8 ms that suit executors move herds.
4. Clients of 14 two-core gateways still logged in again 21,000 to 69,000 times in a run of `signal-burst`, while workers judged gateways anew 11 to 30 times.
   A hold for transit should perhaps not count towards being slow.
5. Tell the checker when a worker passed a gateway over, so that it can tell a stall from a fault of ours.
6. Not run: 1,000 machines, over 9,000 subscribers, followers, WebSocket, and a region that freezes or is cut off.
7. Not built: gateways and relays that join or are shut out by one command. Each change still means copying the cluster file.

## What 0.2.0 did in faults

These ran on 36 machines, and have not been repeated.

With two workers a replica, at 80,000 messages a second. No run broke a safety promise. All but the 300 ms row are from
earlier builds since 0.1.0, and so are the runs with loss and `sustained` above.

| run | result |
|---|---|
| 30 minutes with no fault | No takeover |
| Three replicas cut from the others, twice | Cancel p99 of 63 and 167 for the senders affected |
| Every disk held to 35 operations a second | Trading went on, with a cancel p99 of 1.0 to 1.5 s |
| 300 ms added to every replica | Blocks came up to 2.5 s apart, and a cancel's median was 3 to 5 s. It broke `late`, `wrongly_throttled`, `unfair` and `stalled` |
| All seven replicas lose power, twice | Trading resumed both times, after a gap of at most 2 s |
| `record` on 12 machines: 30 minutes with a heavy minute, and kills of a region, a replica and the store | Every archive replayed 194 million messages to the live hashes, and each balance equalled its ledger. The heavy minute broke `late`, `wrongly_throttled` and `stalled` |

## The last build's figures

Commit 327803b3. Each pair is one run's p50/p99 of in-share cancels, in the bursts if there are any.

### 38 machines

Seven replicas have 8 cores each, and 14 gateways have 2. Settings are the defaults.

| workload | the venue | the reference | promises broken |
|---|---|---|---|
| `signal-burst` | 43/91, 52/104, 48/106 | 35/94, 32/77, 30/87 | None |
| `big-burst` | 224/466 | 100/198 | `late` |
| `peak-hour`, for 15 s: all 800,000 a second ran | 77/155 | | `late` |
| `sustained`, for 12 s: 1.5 million a second for 2 s, then 230,000 to 740,000 from the fourth | 82/293 | 30/68, with all | `late`, `wrongly_throttled`, `unfair`, `stalled` |
| `signal-burst` with 1,500-byte packets, on an earlier build | 62/140 | 38/249 | `late` |

The executor's thread limits the steady loads. It is 85% busy, a worker's 50% and a gateway's under 45%.

### 500 machines

Each replica has two workers on machines of 4 cores. There are 408 gateways of one core and six relays of 4, and `pace_us`
is 4,000. In all but the last row, 9,000 subscribers each follow a book and its trades.

| `signal-burst` | cancels | books' age in the burst | promises broken |
|---|---|---|---|
| The reference | 31/70 | | |
| As it is | 60/94 | 100/381 | None |
| At the default pace | 59/100 | 92/321 | 15 `late`, of 3.4 million |
| With 18 relays, in two levels | 91/222 | 164/633 | 260 `late` |
| With 816 gateways, two to a core | 86/174 | 191/507 | 14 `late` |
| At a capacity of 400,000. Only makers were throttled | 55/107 | 99/251 | 4 `late` |
| One worker lags by 2 s, and another freezes | 65/161 | 153/438 | 12 `late` |
| The largest region is killed at a peak | 93/264 | 127/526 | `slow_failover` |
| With 100,000 connections | 60/97 | | 14 `late` |

In the last run 85,000 connections logged in again within 3 s, while the others' p99 stayed under 100. A trader's queries had
a p99 of at most 77 in every run's bursts.

### Sizing

Every seal waits for the slowest gateway, so add gateways only as connections need them. In `signal-burst`:

| gateways | median gap between blocks | a quiet take, p50/p99 |
|---|---|---|
| 14 | 42 | 77/139 |
| 408 | 60 | 110/191 |
| 816 | 83 | 154/293 |

| node | cores | memory used | notes |
|---|---|---|---|
| Replica with one worker | 8 | 0.9 GB, and 3.7 in `peak-hour` | Choose fast cores over many |
| Worker on its own machine | 4 | 0.2 GB | A third busy with 816 gateways |
| Gateway | 2 | 0.3 to 0.5 GB | One core serves quiet senders, but a maker can make it [slow](../docs/failover.md#a-slow-gateway) |
| Relay | 4 | 0.4 GB | Two in each region fed 816 gateways. More form a second level, which delays books |
