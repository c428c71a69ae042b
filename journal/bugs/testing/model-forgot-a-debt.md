# The reference model fired a stop that still waited for its share

**Found by** seeds 2,079,853 and 2,080,551 of the engine against the model.

**How it showed.** In the block that raised a tiny capacity, the model fired a stop that was not reduce-only, and the engine put it off.

**Cause.** The model keeps no ledger. It took the engine's word that such a stop waits only if the capacity was tiny at that seal.

**Fix.** It also does so if the capacity was tiny at the seal before. The records of both seeds then agree to their end.

**Cost.** The model does not judge that wait in one more block.

**Test.** `a_stop_that_waits_for_its_share_as_the_capacity_is_raised_has_the_models_records`.
