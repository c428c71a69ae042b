# After a 504, `orderStatus` showed an older order of a reused cloid

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** It said `canceled`, and the order in doubt then rested. By reading, a gateway that lags did the
  same just after another had answered, and a modify that inherits its cloid got its 504 while it could still run.
- **Cause:** Only `unknownOid` waited for a block from after the question. Only a message that names a cloid was held
  until it could no longer run.
- **Fix:** Every answer by cloid waits for that block, and every modify is held.
- **Cost:** `orderStatus` by cloid takes one block longer. A modify that stays in doubt gets its 504 up to 11 s after
  its nonce. If it names no cloid, that gateway meanwhile answers for none of the link's.
- **Test:** `a_cloid_is_shown_only_by_a_block_from_after_the_question` and
  `a_modify_that_may_inherit_a_cloid_is_waited_for_like_an_order_that_has_one`, in `crates/roles/hyperliquid`. Both fail
  without the fix.
