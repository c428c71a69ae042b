# The fund paid a millionth in a market that had no cover

**Found by** the search for money, once its courses began a second later.

**How it showed.** Three of 2,000 seeds of hedges in a halt ended with the fund one unit short.

**Cause.** A forced fill books a part of a tick as its two sides' fees, each rounded. What one fill left over counted as
cover and was paid out, before the next took it back.

**Fix.** Under rules 5 those fees add nothing to the cover.

**Cost.** None.

**What is left.** Such a fill can still cost the venue a millionth where the cover is spent (`known_issue_rounding_takes…`): the loser's loss is rounded up,
and the winner's gain down. Taking it from whichever side had it was built, with its model. That seed then passed, but in
`so_it_does_while_the_debtor_s_other_market_is_stale` the check that a bystander keeps its deposit and the debtor owes nothing failed. Where the loser has
nothing and the winner no other profit, only a deposit or the venue can pay. The venue is the lesser harm, so the change was taken back.

**Test.** `fixes::money::rounding_is_no_cover` in the engine's tests.
