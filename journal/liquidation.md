# Liquidation without scanning accounts

With cross margin no single price says when an account fails, and a crash can sink 40,000 accounts in one
block. Scanning on each price grows with the number of accounts, and so does the delay of a sweep that takes a
few in each block. I built neither.

Each position has a trigger, and an account's triggers share out its slack, so that it is sound while no market has
passed one. Triggers are kept in order by market and side. One running number per account says whether its triggers
still hold after a fill, so most fills move none. The work in a block is bounded, so the triggers decide who goes
first, and they had to become part of the hashed state.

## Who goes first

At first each block's reviews began at market 0, and half of the slack was kept back. A harmless dip then passed the
triggers of many sound accounts, and a bankrupt one in a later market waited behind them all.

| change | why |
|---|---|
| Markets take turns | A crash in one starves no other |
| At most half the maintenance margin is kept back, and the rest is shared by margin | A sound account with one position is then past its trigger by under half a lot's maintenance margin, and a bankrupt one by over a whole. So one heap puts the bankrupt first, where a second for bankruptcy would have cost every fill |
| An account below maintenance gets triggers at zero equity | One that the book could not take is found when it fails, not when its number comes round |
| Known bankrupt accounts wait in a heap of their market | With one queue for all, worst first, a lone one stood behind another market's crash after a pause |
| The budget is what the block's messages leave | `cargo bench -p tidewater-engine -- crash` closes 40,000 accounts in 27 blocks at cdbe08f, and in 157 just before. A seal in such a crash does six times the work |

An account that is sound only through a hedge in another market looks like a bankrupt one until it is reviewed, so many
of those can still delay it.

Deleveraging at first ranked by entry price, since that order does not change with the mark. It now
[shares in proportion](deficits.md#sharing-among-the-winners).

## How it is checked

The reference model scans every account in every block, and has no triggers or caches. It agreed with the
engine, record for record, on 3,000 seeds of 120 blocks. Since it agreed at the first attempt, I planted ten
bugs in the engine, one at a time:

| planted | caught by |
|---|---|
| No review when a fill breaks an account's triggers | the model |
| Every position gets all of the slack | the model |
| Cached authority outlives a revocation | the model |
| A cancel-all, or a revocation, is forgotten before the queued messages run (two bugs) | the model |
| A restore loses time priority | the restored twin |
| A key expires 1 ms early | the model |
| A snapshot misses a page's patches | the test of shared pages |
| The state hash leaves out priority | the test that damages every byte |
| Cached margin misses a funding payment | nothing, so the funding example now withdraws straight after it |
