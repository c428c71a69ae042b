# An expired proposal was paid while the clock was unconfirmed

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** After an outage of 25 hours, and before `set-clock`, an approval paid a proposal that had ended an
hour earlier.

**Cause.** Payments went by the venue's clock, whether or not it was confirmed.

**Fix.** Under rules 5 a payment is then rejected as `Stopped`, and is not proposed either.

**Cost.** None.

**Test.** `fixes::authority::payments_await_the_clock` in the engine's tests.
