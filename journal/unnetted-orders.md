# Quotes that touch no position

## The problem

A quote and its cancel each changed a stake (one sender's orders on one account in one market), a position and a cached margin. Those
took 38, 49 and 134 ns of a burst's cancel, `sustained` and `peak-hour`. On a large venue most quotes also opened a stake and a blank
position. Nearly all quotes are cancelled before anything reads those figures.

## The design

An order with margin to spare joins only its account's *basket*, and counts gross, as if it offset nothing. Its cancel clears one
bit. `books/netting.rs` says what every reader of margin must do. No rule changed, and which orders are netted differs between replicas.

| question | choice | why not the other |
|---|---|---|
| When are orders netted? | One account at a time, which is 256 orders at most | A prototype netted every account before any unusual message, a pause of about 100 ms for a million orders by estimate |
| How does a sweep find and kill them? | A basket has one sender, and a stake "in all markets". It is so listed, killed unread and cleared like any other | A list of its own would repeat the index of scopes, the dead and their clearing |
| A sweep of one market? | A basket's cells hold each order's market, side and size. Only that market's orders are netted | Reading every order's row costs a miss each. A search that finds nothing nets one order, so that searches cannot be repeated for free |
| A maker that may lack margin at a fill? | Its exact margin is added up from the cells | The prototype netted it and planned again, which is quadratic in the makers that a take meets |
| Does a cancel lower the gross margin? | No. It is counted again when it is in the way | A cancel would need its market's terms |
| Chosen leverage? | It counts as no leverage at all | The exact rate is one more miss |
| Tiers, and limits on grants? | The order reads its position, and a bound on the basket's lots | The prototype left both out, and most real markets have tiers |
| After a restore? | Orders in markets without tiers come back unnetted | A replica that had just restarted would meet a burst at the slower speed |

These are always netted: the orders of mass quotes, reduce-only orders, those of over 2 million lots, those of an account that has ever
isolated a position since the node started, and a second sender's while the first has orders in the basket.

Stakes no longer remember whether their sender has authority, so the grants' versions are gone.

## What it gained and cost

[The direct path's entry](one-direct-path.md) has the method. By itself it gave 0.92 of the time for a burst's cancel, 0.90 for
`sustained` and 0.75 for `peak-hour`. I had expected more of `sustained`. Its 150,000 stakes were cheap to load, and a fill must now find
its maker's position by hash.

| row of the benchmark, one run each | 0.5.0 | now |
|---|---|---|
| `swept-quotes`: every maker cancels all, a million orders. The longest commit | 15 ms | 12 to 16 ms |
| `swept-market`: likewise in the busiest market | 15 ms | 23 ms. It was 33 before a stake's orders were netted together |
| `tiers`, over 0.5.0's time, before flat tables | 1 | 1.08. It was 1.16 while such orders were all netted |

So a cancel-all for one market is dearer than it was, and traffic in markets with tiers has gained nothing yet.

Memory was worked out from the rows' sizes, and not measured. A basket with its stake takes about 250 bytes, and 8 for each order beyond
seven. A stake with its blank position took about 200, for each market. So an account that quotes in two markets or more takes less. One
that quotes in a single market takes 50 bytes more, or 140 if it holds a position there. Every account takes 8 bytes more.

## How it is tested

Nineteen mistakes were planted, one at a time: each call that nets an account left out, each bound ignored, and the order of clearing
broken. The existing test of twins caught 14. It missed a bound that a price had outdated, and tiers that were set later, so
`twins/netting.rs` keeps thin accounts near their limits, and catches both. Three passed that too, and the differential test against 0.5.0.
Two let a maker fill without margin, and the third leaves out the netting before a stop fires. Each now fails a test that was written for it.

On fresh seeds, with flat tables, the differential test agreed for 3.1 million entries, and both tests of twins for 1,500 seeds.

The first build reused a guess at a stake that a sweep had killed since. Four of the tests of twins failed at once.
