# A coin's unit is fixed by the link's token

## Problem

Hyperliquid's clients round a price to 6 decimals less those of a size before they sign. At a tick of 8 decimals, ccxt sends
the same bytes for 0.00001251 and 0.00001349. 0.3.0 guessed what was meant: it told ccxt from the SDK by an unsigned field,
moved `Ioc` limits half a step, and gave a negative `szDecimals`. That made
[three](bugs/hyperliquid/unsigned-field-ran-an-order-twice.md) [more](bugs/hyperliquid/edit-of-ccxts-passed-its-limit.md)
[bugs](bugs/hyperliquid/market-close-could-not-close.md), and ccxt still could not rest an order.

## Options

| option | why not |
|---|---|
| Show the market in thousands to everybody | Tried once. An order names its market by number, so [a running bot sold 1,000 times too much](bugs/hyperliquid/upgrade-changed-a-coins-unit.md) |
| Give the larger unit a new number | A number is a place in a list that grows. No place stays free |
| Refuse all orders in such a market | Safe, but real markets have such ticks |
| One view for all, and refuse only old links' orders | 0.3.0 advised listing `kPEPE` beside `PEPE`. One of the two would change its name under a running bot |
| A coarser `szDecimals` where no unit fits | Clients would round sizes instead, and could not close some positions |

**Chosen: the token says which units its URL shows.** A bot that runs through the upgrade has an old token, so it sees
every name and unit as before, and a clear refusal in a fine market. A new link sees `kPEPE`. The bare address must agree
with new links: markets read there and orders sent with an old link are refused, but the reverse would be misread.

A tick of 0.00000025 on a lot of 4 fits no unit, since a larger one adds to a size the decimals that it takes from a price.
Such a market takes no orders here. Nor does one of 0.0005 on 0.002, which 0.3.0 served while its price had 5 digits.

## Resends across the upgrade

A copy with other content is taken for another request, and runs under the next key. So a request must give the action that
0.3.0 gave it, or be refused. Those that 0.3.0 may have bent are exactly those of markets that an old link now cannot trade.

I first left it at that, and ran 0.3.0 and then this release on one venue, 1.4 s apart. Nothing ran twice, but an order that
had filled was told that it was refused. Such a refusal now asks whether the order's first key is taken, and if so says
410 with the `oid`. That needs no knowledge of how an earlier release read the request.
