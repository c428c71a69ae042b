# A plain reduce-only order evicted a stop that had fired

**Cause.** Reduce-only orders that outgrew their position gave way by price alone. A nearer plain order removed a resting stop for good, a
dead-man switch then removed that order, and the position had no exit. A stop that fired behind a smaller plain order lost as many lots in the same way.

**Fix.** Under rules 6, plain orders give way before any stop that has fired. The first plan was to skip the stops in the search for the last order,
but an account can have thousands, and that walk is nobody's cost. So the index's key begins with whether the order is plain, and `adopt` and a
restore file the stops again. A stop counts as one from the moment that it fires, so it also takes a plain order's place.

**Tests.** The first three in `closing.rs`, which fail under rules 5.
