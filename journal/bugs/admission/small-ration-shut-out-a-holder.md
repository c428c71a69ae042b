# A ration that was briefly small shut a holder of large messages out for seconds

**Who found it.** Runs of `workloads/costly.toml`, read by a model that had not written admission.

**How it showed.** One of four holders whose grants cost 1,000 got none in 2 s, while the others got 420 each.

**Cause,** by reading, since no run kept its rations. A gateway keeps what a sender owes as a time, at the ration of that
moment. A ration can dip to the floor, about 80 a second there, and one grant then takes 12 s. The next ration, 5 ms later,
did not shorten that, and each refusal renewed it.

**Fix.** When a ration rises, what is owed is paid at the new one.

**Cost.** None.

**Test.** `a_large_message_at_a_ration_that_was_briefly_small_is_paid_off_at_the_next`, in admission's `cost.rs`, which
fails without the fix.
