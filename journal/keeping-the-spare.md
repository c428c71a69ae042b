# A client keeps the gateway that it turns from

## The problem

`region-loss` had thousands of keys over 250 ms in some runs, and none in others. The record of one run with 4,062 shows why.

1. The machine was busy, and one gateway was judged slow for 2 s. Its 900 connections left it after a second.
2. Their second gateways, in the largest region, became their first. The generator dialled no new second for another second or more.
3. That region was then cut off, and they had nowhere to go.

A change to the mark `duplicate` had been suspected, and had nothing to do with it.

## Options

| option | result |
|---|---|
| The generator dials another gateway at once, as the SDKs do | Needed, and kept. But alone it leaves a gap while thousands log in, and those logins make the next gateway slow. It also moves every client out of the largest region at the first fault, so the later faults would test less |
| **The two gateways swap places, and the beaten one stays as the spare, on trial** | No login, and never a moment without a spare. Clients go back to their own region when it is well. Chosen |
| Stay diverted for longer before leaving | Not built. Each prompt pong of a gateway that limps would bring the traffic back |
| Swap only with a gateway that still answers, and leave a silent one as before | Not built. A region that freezes for 2 s would still cost every login, and its clients would never go back |

The spare is replaced if it has not begun to pass its pings within 2 s. [An earlier entry](bugs/gateway/region-loss-got-slower.md) has the first sighting, and
[another](gateway-failover.md#gateways-that-are-all-busy) turned the swap down because it leaves a gateway that limps as the spare. The trial answers that.

The price is that a query which was in flight at a gateway as it froze is asked again after 2 s, or 3 s with a long `silence`. It was 1 s. Messages follow within 100 ms, as before.

## A swap dropped what was in flight

The first run with the swap still had 53 slow keys. Each had one copy, at a frozen gateway. Those clients had been going back to a nearer gateway just as
their first one froze. After a swap nobody watched what the former first had not answered. The SDKs had the same gap. That swap now diverts traffic first, so those messages follow.

## Pings that fed themselves

A client that doubts its first gateway pings it every 60 ms, and only eight prompt answers end that. With 60,000 connections, every ping was late because
of the others. Now a client that finds both gateways over 25 ms late stops comparing them, and rests for 16 times that lateness, up to its calm interval.

## On real processes

These ran in turn on a quiet 32-core machine, as `quick` builds, with under 0.4% of the time stolen. The figures are keys over 250 ms.
*After* also has [the gateways' new rule](slow-or-dead.md), and the changed generator.

| | before | after |
|---|---|---|
| `region-loss` | 16, 0, 0 | 0, 0, 0 |
| `region-loss-burst` | 0 | 2, 0, 0 |
| `fault-one-way` | Not run | 0 |

So on a quiet machine the old clients mostly passed too. The thousands need a gateway that is judged slow shortly before a fault, which a busy machine brings about.
The two slow orders came when the region was killed in a burst, and all of its clients logged in elsewhere at once. I did not trace them.

When a region could send and not hear, its clients turned away only after 200 to 250 ms. Its workers told every gateway that they were cut off, and each
gateway then said that it ailed until the next block, which waited for those workers. A committed anchor now clears a gateway. The p99 of the region's orders went from
214 ms to 155, in one run each, on different machines.
