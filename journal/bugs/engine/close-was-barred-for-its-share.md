# A holder with no share left could not close in an unsettled market

**Cause.** A closing order is free because all that it meets leaves the book. One that an unsettled market rejected removed nothing, so rules 5 let a
holder with no share left look at only four orders, and rejected a longer walk as `OpenInterest` whether or not anything barred it.

**Fix.** Under rules 6 the plan ends at the first fill that would change a winner's position, and the earlier fills stand. The order is rejected only
if that is the first live order that it meets. Rejecting it whenever it had no fills would have left a free walk over its holder's own orders.
A limit stop that is barred halfway cannot rest, since it crosses the book, so it waits again. The plan overlooked that, and would have dropped its rest.

**Tests.** The last three in `closing.rs`, which fail under rules 5.
