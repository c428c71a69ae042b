# A slip or a slide

## The problem

The manual promises that prices which are wrong for under a second close no sound position. [A near price broke that](bugs/money/near-slip-liquidates.md).
Yet the same tester showed that the guard makes liquidation too late in a true slide, which release 0.3.0 had handled.

## No rule meets both

A long at a leverage of 50 is sound down to 98.94, and bankrupt at 97.95. The price falls from 99.6 by 0.4 every 400 ms, and a deep bid
follows 0.1 below. The first price at which the long is not sound, 98.8, comes at 0.8 s. The last bid that it can afford, 98.3, is gone at
1.6 s. So it must be sold before 1.6 s.

Now let 98.8 and 98.4 be wrong, with a maker that quotes by the same source, and let 99.2 return at 1.6 s. The prices were wrong for 0.8 s,
so it must not be sold. Until 1.6 s the engine has had the same messages in both cases. `money::prices` plays both.

An independent reading agreed, on one premise: nobody else pays for a sale below the bankruptcy price. At 1.8 s the fall has stood for a
second, and a sale to the bid of 97.9 lacks only 500. If the winner paid that in cash, it would keep its position. That was refused, since a
friend's low bid could then take winners' money.

## The options

| option | a slip | a slide |
|---|---|---|
| Act on each near price, as 0.3.0 did | Ten steps in 5 ms moved a mark by 11% | Keeps up with 1% a second |
| Guard far prices only, as 0.4.0 did | Liquidates whoever has under 1.5 times its maintenance margin | As below |
| Act at once where the best bid bears the price out | [Takes whole deposits](#where-the-book-agrees) | Keeps up with 1 to 10% a second |
| **Wait for the second, near or far** | Closes nothing | As below |

The fastest slide in which that long is sold whole to the bid, in steps of 0.05%, is the same under rules 4 and 5:

| a price every | 100 ms | 400 ms | 1 s |
|---|---|---|---|
| % a second | 0.8 | 0.6 | 0.45 |

I had expected the wait for near prices to lower these. It does not, since a slide that is fast enough to matter is already pending.
My first version also let a halted market's wobble count for the slack at the settled values. That missed the one block in which a slide's
bid was in reach, in 5 of 10,000 seeds.

The promise is kept, and the slide stays a known issue. Its deficit is bounded by about a second of the move, and falls on the fund and on
profit from that move. A slip would take the deposits of accounts that did nothing wrong. `money::prices` has the figures and the failing case.

## Where the book agrees

This was built, measured and thrown away. A fall acted at once, with no second's grace, if the best bid was at or just under it: within half the
maintenance rate, and nearer to it than the old price. A stricter version wanted the best ask as near.

| | today | by the bid | by the bid and the ask |
|---|---|---|---|
| The tester's slip on real processes, with a bid that stays | Spared | Spared | Spared |
| The tester's slide on real processes, which has no ask | Outruns it | Sold whole | Outruns it |
| The fastest slide over a quote on both sides, in % a second, at the three rhythms above | 0.8, 0.6, 0.45 | 9.7, 2.4, 0.95 | The same |

So the bid alone passes both of those cases. But take a sound long with 20,500 at a leverage of 50, and one price that is wrong for 50 ms. Today it
loses nothing in any of these books. With the option it loses:

| the book | wrong by 1.2% | by 1.9% | by 3% to 9% |
|---|---|---|---|
| A maker quotes around the true price | 0 | 0 | 0 |
| A maker quotes by the same wrong source | 17,940 | All | All |
| The makers have pulled, and the short quotes around the wrong price | 17,040, and the short gains 12,100 | All, and it gains 19,100 | All, to the short |
| Deep bids begin 1.2% down, as when the top is pulled | 16,940, or 0 with the ask | 0 | 0 |

The book is no second witness. Makers read the sources that oracles read, and in a thin book whoever gains from the slip can supply the quote,
at no risk, since it buys below the true price.

## Acting by the clock

A pending price acts only with the next price that comes after its second. I built the alternative, in which each seal takes the newest price to stand until now
(`prices-act-by-the-clock.patch`), and measured the same slide with a block every 10 ms.

| the fastest slide, in % a second, with a price every | 100 ms | 400 ms | 1 s |
|---|---|---|---|
| today | 0.8 | 0.6 | 0.45 |
| by the clock | 0.8 | 0.8 | 0.45 |

It gains only where the gap between prices does not divide a second, and the slide of 1% still outruns it. An oracle that prices every 100 ms gains as much today.

We had written that it would keep the promise. That was wrong, since the venue's clock cannot tell a price that stands from a correction that is late:

- A slip of 300 ms, whose correction was held up for 750 ms on its way, moved the mark by 30% and closed a sound position whole.
- So did one wrong price of an oracle that prices once a second, when its next came 20 ms late.
- A slip that two oracles of three had each made once became the mark.

Seven tests of the guard failed, and the patch was thrown away. Whatever proves that a price has stood for a second is a later price, which is today's rule. So no remedy is left to try, and the slide is a limit of the design.

An independent reader accepted this only for rules about when to sell. A capped payment by the fund, and a lower leverage, have not been tried.
