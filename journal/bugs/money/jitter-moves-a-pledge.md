# Jitter in an open market moved a pledge onto a later winner

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** A winner pledged 158,000 for a spared account, and closed. The price then wobbled by 0.3% a hundred times.
The account that had taken over the position lost 133,913 of its deposit, though its market ended at its entry price.

**Cause.** Each dip was pledged by the market's present winners, and each rebound was given back in proportion to all backers.

**Fix.** At first pledges lay in layers, and the newest went back first. A rise that came first still went to the earlier winner, and
the later one then pledged the fall. Now [nobody is spared](rebound-repays-another-market.md), so no later price changes a pledge.

**Cost.** That of the other fix.

**Test.** `jitter_moves_no_pledge_to_a_later_winner` and `a_rise_and_a_fall_move_no_pledge_to_a_later_winner`, in `money::pledges`.
