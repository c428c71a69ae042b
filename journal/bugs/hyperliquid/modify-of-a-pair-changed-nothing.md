# A modify that had ended half a pair said that it changed nothing

- **Who found it:** An independent test of an earlier fix, by a model that had not written it. No release had the bug.
- **How it showed:** The venue took only cancels. A modify by a pair's cloid was refused and ended the take-profit. Its second copy was told
  "this modify changed nothing".
- **Cause:** With [the other exit open](cancel-left-half-a-pair.md), a modify that misses sends no cancel, so it never met the first copy's.
- **Fix:** It looks that cancel's key up, and says that an earlier copy may have ended the order.
- **Test:** `nor_is_one_that_has_ended_half_of_a_pair_told_that_it_changed_nothing`.
- **Cost:** One look-up for such a reply.
