# After the clock was set back, cancel-many could not cancel resting orders

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** A cancel-many that named an order from before `set-clock` was rejected whole with `OutOfRange`, and its
orders filled. The operator had no way to cancel one by name. One unknown sender also rejected a whole cancel-many.

**Cause.** Keys far ahead of the clock are refused, since a cancel must be remembered until their deadline. After a
set-back those are the keys of all recent orders.

**Fix.** Under rules 3 a key from before the set-back may be named. It can never run again, so nothing is remembered, and a
plain cancel of one that has left the book gets `OrderGone`. An unknown sender is passed over.

**Cost.** None.

**Test.** `orders_from_before_can_be_cancelled_by_name`, in the engine's `set_back.rs`.
