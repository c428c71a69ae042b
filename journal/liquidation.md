# Liquidation without scanning accounts

With cross margin no single price says when an account fails, and a crash can sink 40,000 accounts in one
block. Scanning on each price grows with the number of accounts, and so does the delay of a sweep that takes a
few in each block. I built neither.

Each position has a trigger, and an account's triggers share out half of its slack, so that it is sound while
no market has passed one. Triggers are kept in order by market and side. One running number per account says
whether its triggers still hold after a fill, so most fills move none. They are measured in a lot's worth net of
funding and margin, so funding needs no case of its own.

The work in a block is bounded, so the triggers decide who goes first, and they had to become part of the hashed
state. Accounts found below maintenance take turns by number; otherwise those stuck in a halted market would use
the whole budget for ever.

On a loaded machine, 40,000 bankrupt accounts with an empty book and no insurance were closed in 157 blocks,
and the longest seal took 0.85 ms.

Deleveraging ranks by entry price rather than by profit times leverage, as other venues do. That order does not
change with the mark, so it can be kept in a tree.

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
