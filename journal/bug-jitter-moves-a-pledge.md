# Jitter in an open market moved a pledge onto a later winner

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** A winner pledged 158,000 for a spared account, and closed. The price then wobbled by 0.3% a hundred times.
The account that had taken over the position lost 133,913 of its deposit, though its market ended at its entry price.

**Cause.** Each dip was pledged by the market's present winners, and each rebound was given back in proportion to all backers.

**Fix.** Pledges lie in layers, and while the debtor has a frozen position the newest goes back first. A layer joins the one
below only if the same backers have the same shares in both. Giving a rebound to its own market's holders was set aside: two
markets that wobble in turn would still move a pledge.

**Cost.** A fall whose backers keep changing takes more pledges, and sparing ends at their limit.

**Still open.** A rise that comes first is given back to the earlier winner, and the later one then pledges the fall. It loses
up to the height of the highest rise, however often the price swings. Keeping the rise with the debtor would let a pledge outlive
its loss, which the money search forbids. `known_issue_a_rise_and_a_fall_move_no_pledge_to_a_later_winner` is expected to fail.

**Test.** `money::pledges::jitter_moves_no_pledge_to_a_later_winner`, which was seen to fail without the fix.
