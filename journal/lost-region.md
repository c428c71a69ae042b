# Orders after a region is lost

**Problem.** When the largest region froze, its clients' orders had a p99 of 1.2 s. When it was cut off and alive, they
waited 2.6 s, and 10.5 s after an earlier fault. Senders elsewhere took about 100 ms, so the venue was not what waited.

**Causes.** Only cancels were watched, so an order waited until its gateway was left, after a second. A gateway that is cut
off answers pings, and was beaten only once it was three blocks behind. After a reconnection, both of a client's gateways
could be in one region.

| option | result |
|---|---|
| More pings, and two blocks behind in place of three | 254 ms for cancels and 289 for orders, at a light load |
| **The gateway says that it is cut off, and all that is unanswered follows a diversion** | 134 and 187 ms there. Chosen |
| A gateway that is cut off holds its pongs back | Not tried. It needs no new frame, but a venue that cannot serve should say so, and pongs also set clients' clocks |
| Copy orders by their wait alone | Not tried: it adds load in an overload |

The first rule for "cut off" was that a worker has said so and no block has come since. By reasoning, that misses a replica
that is still running old commits, and a region that hears and cannot send. So only other replicas' blocks count, and
copies that wait count too. The Rust SDK sends `Probe` only while it has two gateways, since only then does the answer matter.

`Unanswered` holds what is in flight for the Rust SDK, the generator and the simulator. One task sends every extra copy, so
they keep their order. The Python SDK has the same rules in its own code.

**In the simulator**, the longest wait of any message in the next second was 118 ms when the largest region was killed, 124
when it froze, 137 when it was cut off, 216 when it could not send and 212 when it could not hear.

**On real processes**, on 32 cores of which the host took 15 to 25%. These are the p99s in ms of the lost region's own senders,
in three runs. The changes were not timed one by one.

| fault | cancels at 80,000 a second | orders | cancels at a burst's peak | orders |
|---|---|---|---|---|
| Region 0 freezes | 147, 124, 122 | 182, 149, 151 | 269, 155, 206 | 317, 216, 218 |
| Region 0 is cut off | 127, 111, 122 | 148, 141, 152 | 307, 215, 189 | 357, 216, 206 |
| Region 0 is killed | 75, 85, 74 | 161, 145, 122 | 199, 262, 256 | 226, 252, 217 |
| Region 2 is cut off, 5 s after region 0 restarted | 154, 196, 106 | 239, 303, 142 | | |

`slow_failover` was broken in one run of `region-loss` and two of `region-loss-burst`. One suspect, not confirmed: a copy
whose original reached the new worker in a batch that was never certified is held there for about 110 ms.

## The last few keys

In a later run on a quiet machine, 13 keys of `region-loss` were slow. Its record shows two causes, and neither is mended.

- Six belonged to connections that had left a gateway which the set-up's logins had made slow. The generator keeps no spare during that gateway's
  probation, where the SDKs dial another at once. Then their only gateway froze.
- The rest were sent in the last 70 ms of the second, and called in doubt before their clients had turned away. The SDKs send such a key again, and
  the generator does not. [Fewer pings](bugs/gateway/clients-came-back-to-a-mute-region.md) should turn them sooner.

After that change, one run each on a busy machine had 909 slow keys, and 2,513 in `fault-one-way`. The generator's own lag was 51 and 137 ms at p99.
