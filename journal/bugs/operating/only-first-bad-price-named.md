# When none of the oracle's JSON prices could be read, only the first was named

**Found by** a reading of the known limits.

**How it showed.** A message with two prices that were both off their ticks was refused with the first one's error. When
any price could be read, the outcome's details already named each of the others, unlisted symbols too.

**Cause.** The refusal had room for one error.

**Fix.** It lists them all.

**Cost.** None.

**Test.** `when_no_price_can_be_read_each_is_named`, in the JSON crate's `translation.rs`.
