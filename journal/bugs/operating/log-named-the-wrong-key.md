# `operator log` named the new key for deposits that the old one had made under rules 2

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** Deposits that were in flight while commit 4d97630 replaced the operator's key were listed as the new
key's, also after the upgrade. By reading, a rejected message was given to the last key that had ended, though an earlier
one could have sent it, and to the new key unless it was an operation.

**Cause.** A block does not say which key sent a message. `log` took the key in force. From rules 3 no other can act, but
under rules 2 a gateway that had not heard of the replacement could pass on the old key's messages at any later time.

**Fix.** On adopting rules 3, a venue whose operator's key had been replaced records the last block of rules 2. From the
first replacement until that block, `log` names no key, and gives the one in force apart. A message that was rejected as
`NotAuthorised` is given to an ended key only if there is just one, and the key in force would not have been rejected.

**Cost.** One more query, `OldKeysUntil`. In that span `by` is null, even for the new key's own actions.

**Tests.** `a_key_is_named_only_where_it_is_certain`, in `src/commands/trade/operator/signers.rs`, and
`the_venue_knows_until_when_a_replaced_key_of_the_operators_could_act`, in the engine's `ended_keys.rs`.
