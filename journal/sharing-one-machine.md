# Seven replicas on one machine, at full load

## The problem

`sustained` had fallen from 0.3.0's 900,000 a second to 700,000, in turn on one host. `big-burst` had a p99 of 600 to 1,000 ms,
and `peak-hour` collapsed. All figures here are from real processes on 32 EPYC cores, with shortened workloads.

**Hosts differ by more than most changes do.** Nearly the same build had a p99 of 133 and 155 in `big-burst` on one, and 345 to 539
on another, with no time stolen on either. My guess is that the cores are hyperthreads with busy neighbours. So each comparison is
within one host, and most are single runs. [performance.md](../docs/performance.md) has three checked runs of each.

## The regression was a wait for a core

A message cost the executor about the same: 750 ns in 0.3.0, and 770. But it now waited for its core 26% of the time, and not 18,
behind the index and the courier. The working capacity counts that as work.

| `sustained`, thousands a second in seconds 4 to 7 | |
|---|---|
| Executors and gateways pinned, and all else free to join them | 555 to 586 |
| **Nothing else on an executor's core** | 788 to 840 |
| That, with longer turns under load | 772 to 874 |
| That, with workers pinned | 835 to 851 |
| That, with short turns at a core (`sched_runtime` of 0.5 ms) | 747 to 878 |
| Or with `SCHED_IDLE` for the archive's threads. Not kept, since a busy machine would starve them | 836 to 956 |

So turns of up to 1 ms showed no clear gain alone. Turns of 2 ms gained nothing, and `signal-burst` had a p99 of 57 and 60 with them.
Short turns at a core had 38 and 36 there, against 40 and 42. In `big-burst` they won two pairs of three. With a core for each of the
generator's threads, its lag's p99 in the first burst was 3 to 16 ms, against 10 to 69. That is no gain of the venue's.

## The pacer's guess fulfilled itself

With workers, gateways and the generator on cores of their own, a cancel was still held for 140 ms, while executors ran 57% of the time.
Their speed was taken as bytes over busy time, averaged over 80 ms. Busy time includes wake-ups and waits for batches, so a calm executor
seemed to run a million a second. Given only a little more than that, its estimate rose by a factor of e in about 100 ms.

It is now the fastest spell of late, while nothing waits. On the fast host the hold fell to 2 to 20 ms. On the slow ones it stayed at
110 to 210, with executors 75 to 95% busy: they run under 3 million cancels a second there, and the burst brings 5.

## Pings

In the burst the quiet senders' threads took 2.7 cores for 43,000 messages a second, mostly in writes. A late message had both
gateways pinged each time that its wait grew by a quarter. In the policy's test, a cancel of 180 ms cost ten pings. They are now
1.5 usual waits apart. Those threads took 2.3 cores before and 1.6 after on the fast host, where waits had also shortened. On the slow
ones nothing changed. Counting from the last ping of any kind made two failovers too slow, by 3 and 15 ms.

## Not measured alone

| change | what the profile had shown |
|---|---|
| An executor's reserve of memory is 200 bytes for each resting order | Page faults were 22% of its time in the burst, and are gone |
| Workers stream batches packed, and the courier unpacks them | Moving bytes was half of a worker's time |
| The duplicate filter sizes a table by the one before; entries are written in one piece | 3% and 10% of a worker |
| A link is read up to four times in a turn | Copies waited up to 94 ms in a full worker's socket |
| The generator loads ahead, and derives keys on all cores | `peak-hour` connects in 7 s, and not 16 |

## Wrong guesses

- **TCP's window.** I blamed that wait in the socket on it, and widened it through `SO_RCVLOWAT`. A small program then moved 106 to 118 MB
  a second with or without. The limit was one read of 256 KiB in a turn. Reno was no better than BBR either.
- **Look-ups after a change of executor.** In `peak-hour` gateways moved several times a second, but answering them was 1.4% of an executor.
- **Logins of clients that leave a gateway.** They took 1.6 cores while executors shared cores, and 0.3 after. So they were mostly a sign.
- **A smaller reserve for workers.** 4 MB in place of 32 takes a worker from 254 MB to 119, but then 1.2 cores touch memory in the big burst.

## What is left, in order

1. The executor's one thread binds all three loads. In `peak-hour` a quarter of it is seals. A local venue with `TIDEWATER_THREADS=2`
   was not timed.
2. Throttling `peak-hour`'s makers frees little, since their messages are the cheap ones, so the capacity slides far. And a seal of 30 ms outlasts
   `CapacityFinder`'s span of 25, so it never probes. With a span of 70, one run came back from 570,000 to 780,000, where the other slid on.
   Let the span follow the length of a block, and run the simulator's overloads.
3. Where `big-burst` takes over about 450 ms, throttling begins, seals pass the heavy lanes, and the makers are late.
4. With 36% stolen, `peak-hour` still fell to nothing within 15 s. I did not find why.
   On a quiet host it settles at 330,000 to 430,000.
5. Over half of a gateway is still the kernel's, at two system calls for a quiet message. CPU outside the engine is not halved.
6. In `calm` no function of ours has over 5% of a primary. Only a longer pace would reach 0.7 cores.
7. `peak-hour` takes 26 s to set up, 30 to read its blocks again and 40 to check.
