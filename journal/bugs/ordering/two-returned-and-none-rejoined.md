# Two struck replicas that returned together left five sound ones without a leader for good

- **Found by:** an independent test of ordering and recovery, by a model that had not written it.
- **How it showed:** A region was struck out, and one of the last four died. Two of the region then started together.
  Terms rose by 30 a second, and nothing committed.
- **Cause:** The first anchor named both, and so ended the few. They could not vote before its leader gave up. Elections
  go by the newest vote, so three could no longer elect, and a vote counts only in its own term, so that anchor could
  never commit.
- **Fix:** Under rules 5 the replicas that such an anchor names [are
  witnesses](../../striking-out.md#half-way-in-and-half-way-out), with whom three can elect and commit. Under any rules,
  a leader with only three caught up names one returning replica at first, and the others once they can vote.
- **Cost:** None in time. Until an upgrade from 0.4.0 is final, only the second half applies, so a sixth replica that
  returns slowly to three of five still waits for another.
- **Tests:** the scripted `two_of_the_region_return_slowly_to_three_of_the_four_however_often_they_restart` and
  `a_sixth_returns_slowly_to_three_of_five`, and the model's
  `three_of_the_four_and_a_fourth_finish_a_strike_or_a_return_whoever_has_voted_for_it`.
