# 6,000 post-only orders stopped the venue for over 5 s

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** During any large sweep, a trader alternated a smaller replace of the first of 90,000 bids with a
post-only order that would cross.

**Cause.** The replacement kept its priority but joined the back of its level, and each crossing order sorted the whole
level again, at no cost.

**Fix.** A sort reads only the orders that have joined since the last, and 64 more. One that belongs further ahead goes to
a tree, which matching merges with the queue. No result changes, so this holds under rules 2 too.

**Cost.** One more branch for each removal, cancels too.

**Test.** `an_order_that_keeps_its_place_at_the_front_of_a_long_queue`, in the engine's `bounded_work.rs`, counts rows read.
