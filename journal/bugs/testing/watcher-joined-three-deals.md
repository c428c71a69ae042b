# The search for money took three deals for one

**Found by** seed 1,011,008 of `no_sound_account_is_liquidated`: "winners do not share in proportion".

**How it showed.** A winner with a tenth of the lots closed 5 of a bankrupt position's 28, where the watcher allowed two
more than its share.

**Cause.** The engine was right. It dealt 26 lots for the deficit, then the last lot, and then, once the market was settled,
the rest at the mark. Each deal was within a lot of every share. The watcher took fills in a row for at most two deals.

**Fix.** Fills at the mark that follow others at another price are judged as a deal of their own, which may be one lot out,
not two. The first version went by fees too, and cut a deal of 17 millionths in two (seed 2,005,252).

**Cost.** None.

**Test.** `each_deal_of_one_position_is_in_proportion`. The plant that gives one winner the deficit is still found.
