# The engine keeps the ledger of fair shares

## The problem

Eleven tests of fairness failed, and a round of patches to the workers had not ended them. They had two roots. A take's
cost was billed after it had been spent, so a flood of costly takes got up to 207 shares before its first bill. And seven
workers spent one share on late gossip, so a burst at every replica got up to 2.2.

All of a holder's copies meet in one place, with their real costs: the engine. So the exact decision moved there.

## How it was tested

A model plays seven sites, the lanes, the seals and one executor in steps of 1 ms, and judges some 60 scenarios by the
contract. It first ran with a ledger in floating point. Then the real `tidewater-shares` was put in that ledger's place.
Below, T counts wrongly throttled copies, L late ones, and U unfair windows. Each figure is from one seed, with a refusal
priced at 0.4 of a message.

## Paying the debts

| option | verdict |
|---|---|
| Subtract from every debtor at each commit | Writes, and so hashes, every row at each commit |
| One running `paid` figure, and a heap of the debtors by when they are paid off | Not built. The mark, to which the largest debts are cut, needs all the large debts and not only the least |
| **One running figure, and a read of the debtors that waits until it is worth a quarter of a message to each** | Chosen. It waits 50 ms at most, and writes only the rows that it cuts |

A holder that owes nothing is never read, but once, when its row is forgotten. While 40 ms of the capacity cover all that
is owed and the costliest message too, there are no rows at all.

## The venue's own delay

After a stall, a holder's copies come together, and must not count as a burst.

| option | result |
|---|---|
| Excuse a copy that is later than usual, if it keeps to the level by stamps | A holder on a path that is always 100 ms slow got 1.17 shares for good (U21). It also needs each link's usual delay in the anchor |
| Start a late copy's debt from `paid` as it was on arrival, as fair queueing does | The slow path got 1.00. But one fresh copy that overtakes the backlog uses the credit up: 676 of a maker's copies were refused after a stall of 600 ms |
| **A credit beside the debt: what was paid while the oldest recent copy waited, and the holder left unused** | 1.00 shares, and none refused |

What is drawn on credit must still come out of the capacity, so it goes into the venue's *arrears*. Three wrong guesses:

- Heavy lanes had credit too. As a tenfold overload began, their whole backlog ran on payments from when the venue was
  idle, and the arrears then took three quarters of the capacity from quiet holders: T7,036, and U9 at 2.5 times. Now
  they have credit only while capacity has gone unused, and a fall in the capacity ends that. Both figures became 0.
- Arrears beyond a bound were forgiven. With half the traffic on slow paths the venue then admitted too much (U20). Now
  credit stops at the bound.
- A holder that always owed kept the credit of its first copies. On a path 1 s slow it got 1.10 shares for 4 s. Now
  credit runs down while the holder is in debt.

The tenfold overloads still have L5 to L13 in their first second, as they had with the ledger in floating point.

## Takes spend only at seals

Between continents a block lasts 220 ms, so an allowance of 100 ms is paid off long before the next seal. The level then
races, and the first takes in each seal get all.

| a take's allowance there | four costly flooders, two of them ten times as fast | two costly and two cheap | a costly holder that joins |
|---|---|---|---|
| 100 ms | U31 | U31 | ok |
| 176 ms | U20 | ok | U1 |
| 194 and 229 ms | ok | ok | U1 |
| 352 ms | ok | ok | U5 |

It is one round trip. The one window that still fails is the newcomer's first, in which its allowance adds 11% to its share.

## Recording a cut

A new variant of `Detail` would be in the block, where every reader from 0.3.0 would fail on it, whoever's take it was.
Mapping bodies for old readers would break their check of the hash. Leaving it out of the block would hide it from a
retry and from the checker. So a cut is a `Cost` of 0, which no message had, and its true cost follows.

## Closing orders

With the cut alone, 17,432 of 20,000 closing orders were cut in the model's crash, at about five fills each, and five
orders of dust would have used those up. So a closing order costs its list price: all but the last of the orders that it
meets leave the book, and their makers paid for that. A seal's million steps bound the stall.

That left a hole: one that open interest rejects removes nothing. One holder's 10,000 of them used up every seal's steps,
and a bystander's takes waited 7 to 15 blocks. Holding every winner's close to its share would have cut honest ones, so
only a holder with no share left is rejected early.

On idle machines, in one run each, `crash-closers` had 47,042 late messages before the ledger, and none with it, a new
pacer and the workers' forecast, which was later taken out. The closers' p99 fell from 888 to 518 ms. Quiet cancels' p99 was 222 ms in both, which suggests that a
million steps are too many for one seal.

## Keys

A key that has had less than its part may overdraw by a tenth of the allowance, and the owner by two. That was not enough
behind a runaway agent's messages of 200 at a share of 200 a second: 9 of another agent's 15 were refused, since the
large message filled the overdraft until it was paid off. Now a starved key goes ahead of it.

## What it costs

`cargo bench -p tidewater-engine -- shares`, on a machine with several times more to run than it has cores. Only the ratios
within a run mean anything. Each cell is ns a message, asleep and then awake.

| run | the usual mix | quotes of 600,000 holders, evenly | a refusal |
|---|---|---|---|
| As first built | 504, 891 | 1,041, 3,522 | 257 |
| The same again | 585, 796 | 1,054, 3,174 | 174 |
| An array for the hash map, and no allocation for each row hashed | 327, 401 | 559, 2,307 | 143 |
| Rows loaded ahead too | 308, 427 | 602, 1,417 | 230 |

So a refusal costs 0.3 to 0.75 of a message, where 0.15 was the first guess. An awake ledger still adds about a third to
a message, and more than doubles it when all 600,000 holders send at once. Its rows are about 190 bytes.

## Two faults that real processes showed

**A revocation was throttled behind its runaway agent**, in about one try of 30, and only in the flood's first 110 ms. An owner could overdraw by two steps
beyond the allowance. But the agent runs its debt up while the venue still has room, and the allowance that follows can be far smaller. More steps would only move the edge.
So an owner whose own key owes nothing may send one plain message, whatever the holder owes. That is at most half of the level, and its agents pay for it.
Agents are now noted at any debt, since a small one can become deep without another message.

**A take that was cut before any fill lost that on a retry**, because nobody asked for the details of an order that did nothing. Asking always would read a
block for every missed immediate-or-cancel order, which is most of a burst's takes. So the APIs ask when the reply is a duplicate's.

## The thresholds

The engine keeps a **debt** for each holder, and adds to it the cost of each message that runs. The capacity pays the
debts off, evenly by weight. The level is its rate for a weight of 1. A copy runs if any of these
holds:

- **Its holder has share left.** It owes less than one message and 100 ms of the level, or for takes a block if
  longer. A debt beyond twice that is forgiven, except for a large message's price.
- **Its holder keeps to the floor**, which is the guarantee split by weight among the class's recent senders. It may be
  150 ms ahead, refused copies included.
- **The venue kept it waiting** for over 50 ms. It may then use, once, what its holder would have been paid meanwhile.
- **Its key is starved** by the holder's other keys. An owner's part is half, so a runaway agent cannot block its own
  revocation.
- **The venue has room.** Offers are at most 20,000, and 200 ms, ahead of the capacity.
- **It is too old to refuse:** 125 ms or two round trips for a cancel or an exit, and 1.5 s for the rest.

Before that, workers together pass 1.05 times a flooder's share, or up to 1.4 times under a low ceiling.
