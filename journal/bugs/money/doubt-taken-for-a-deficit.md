# Profit in doubt was counted as nothing when money moved for good, so sound accounts were paid by outsiders

**Found by** an independent test of the rules for deficits, by a model that had not written them.

**How it showed.** In three ways, of which the first two came with [settled values](bankrupt-closed-against-bankrupt.md):

- Two markets fell, and Bob lacked 1,200. His counterparty Hal was sound and hedged. Hal was let off 116,200, and an
  outsider paid it.
- Somebody owed 7 in a halted market. A sound account that was hedged there was closed, and kept 58,700 of the fund's.
- In such a halt, an account that slipped below maintenance margin was deleveraged with equity of 15,800. An outsider
  paid 43,600.

**Cause.** Any deficit puts all of a market's profit in doubt, which is safe while it only holds money back. But three
paths treated what an account lacked without that profit as a deficit. The profit then turned out real, and nothing paid
the others back. The search never compared what was taken with the deficits.

**Fix.** Only negative equity at the marks is a deficit, and all three paths are gone. A bankrupt account does not collect
its profit in doubt. It makes up its deficit with as many losing lots as it can pay for at the settled values. A lot
that closes at its settled value changes nobody's equity at those values, so there are always enough. The rest closes at the
mark once its market is settled.

The search now follows every account's equity through each block's records. Only a bankrupt account is deleveraged, the
other side never gains, and neither deleveraging nor the fund gives more than is lacking. Before the fix, 212 of 4,000
seeds broke one of these. After it one of 100,000 did: funding had taken a settled value below 0, and a fill past the
lowest price went all the way there. It now books only what is lacking.

**Cost.** A size is rounded up to a lot, so a deficit may be overpaid by one lot's move. Hedged accounts that are each
other's first counterparty can pass a small deficit back and forth, which may take several blocks. A solvent account that
needs profit in a halted market is [deleveraged in the open ones](rebound-repays-another-market.md), and gives back what it got.

**Test.** `money::search`, and the first two tests in `money::doubt`, in the engine's tests.
