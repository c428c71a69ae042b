# Two owners on opposite sides gain from a jump, at other traders' cost

**Found by** the model that wrote the rules for deficits, which gave it in the manual as a limit. It is one.

**How it shows.** Long and Short each put up 20,000 for 10,000 lots at 100. Ann is short as many against Bob, who is
rich. The mark jumps to 70. Long loses its 20,000. Ann and Short each give up 140,000, so the pair gains that much.
While deleveraging went by entry price, Ann could bear all 280,000.

**Cause.** An account cannot lose more than it has, and the venue cannot tell who is in league with whom.

**Why no rule removes it.** The two shorts have gained 600,000. Bob owes 300,000 and Long can pay 20,000, so 280,000 is
missing, whatever the rule. It must come from the fund, from Ann, from Short, or from people with no part in the move.

The venue cannot put it on Short alone. Ann and Short have the same deposit, position and entry, and their histories
can be the same too: all four can trade with one market maker, who ends flat. So whatever a rule does, swap the two
names, and it does the same to a record in which Ann is Long's partner. Hence one of these holds:

- Some winner gets over 20,000. In one of the two records that winner is Long's partner, and the pair gains.
- Neither does. Then no pair gains, but in both records the honest winner loses 280,000, which is twice what sharing costs it.
  It would hold for every winner, and one bankrupt lot would cancel a whole market's profit.

Money from the fund only adds to what the winners get. So no rule both denies the pair its gain and leaves the outsider
whole. Only margin for the whole jump does, and that is a leverage of 1 with no short positions.

**The bound.** The pair gains the others' share of the deficit, which is what the move takes beyond all of one account's equity, before
liquidation can act. In an open market with a book, that needs a jump of about the maintenance rate or more.

An outsider gives back at most its own profit from the same move in the same market, or from
[the same halt](halted-market-pays-for-an-uptick.md). No price passes the
[settled value](bankrupt-closed-against-bankrupt.md), no [pledge](drift-in-a-halt-drains-cover.md) passes that
profit, and nobody joins the winners meanwhile. The fund pays no more than the market's cover. Accounts of one owner are
netted first. The search checks these limits after every block.

A move is measured from the settled value, and not from the outsider's entry. So if it only wins back a loss, what it
gives up can be part of its deposit.

**Test.** `money::limits`, in the engine's tests, asserts the bound. It also has one owner in two related markets, who gains the whole deficit.
