# Stops

## The problem

A stop that a bot holds is gone when the bot is. One that the venue holds is work that no message pays for, and a crash calls for
all of it at once, just when makers must cancel. [The rules](../docs/trading.md#stops) came with 791650ef.

## When things happen

| question | chosen | not chosen |
|---|---|---|
| When is a stop placed? | At its commit. A rejected one leaves the stop that it was to replace | At the seal, as takes are: a replace would leave one price with neither stop |
| Who goes first in a crash? | Holders take turns | By trigger price: a few hoarders would delay everyone |
| Does liquidation wait? | For that account's own stops | For all stops: anybody could hold it up |
| What if margin or a grant forbids a closing stop? | Its limit and size are cut, and the rest waits again | Rejecting it, which fails just when it is needed |
| How does a stop hear that its entry has ended? | The entry carries the flag that labels use | A look-up at every cancel |

In an unsettled market only losers' stops fire. A winner could otherwise leave with profit in doubt just before it is asked for its
share of a deficit. The search for money found nothing in 100,000 seeds with stops.

## What it costs

All figures are of the dev profile, on a shared machine.

| case | figure |
|---|---|
| The engine's `burst` bench, in instructions by callgrind, before and after 791650ef | Cancels +0.02%, all commits +0.25%, seals +3.4% |
| A price that fires none of 100,000 stops | 242 µs a block, against 296 with no stops: noise |
| Placing, firing and sweeping one | 5.0, 8.1 and 0.8 µs |
| Firing 100,000, at 2,048 a seal | The longest seal took 28 ms, so the budget was halved |
| `crash-stops`, at 1,024 a seal, twice | None late. The burst's cancel p99 was 65 and 52 ms, against 35 when the price fires none |

So a block's messages now use up its time for stops, down to 256 a seal. That has not been measured.

## What went wrong

- The index of named orders holds one position for each name. A stop named from another market gave it two, and a restored replica
  diverged. Such a stop is now rejected.
- The lean path, written at the same time, cancelled a good-till-date order and left its expiry. The twins caught it.
- Where a grant's limit cut a stop, `Fired` had only the piece, so the checker and the past took too little to be waiting. It now has
  `withheld`.
- Positions lost their stops in four ways, and a stop whose entry had been rejected closed an older position. The reference model
  shared each mistake. Each is now a test in the engine's `stops.rs`.

## Left

- Stops follow the mark, so after a jump they wait for [the guard](price-guard.md)'s second.
- A sweep removes stops at once, and not [lazily](lazy-sweeps.md). A holder of weight 100 could make that 80 ms.
- Others' stops can fill a winner's resting order before it is deleveraged.
- Hyperliquid's open orders show a fired stop-limit as a plain limit order, since the engine drops its trigger.

## A stop that comes after its entry

The audit under load saw one stop in 25,000 arrive after its entry had rested and been cancelled. It was armed, and closed an older
position. The engine keeps only the outcome of an order that has gone, which does not say whether it filled after it rested.

| option | why, or why not |
|---|---|
| Arm it, as at first | It can close a position that it was never meant for, and nobody is told |
| Keep a bit for each key that fills | It is exact, but costs a write to the table of keys on every maker's fill. Not built |
| **Reject it with `NotLinkable`** | Its sender is told. One whose entry rested and then filled must send it again without `entry` |

A stop that is sent first never meets this, and Hyperliquid's brackets are sent that way.
