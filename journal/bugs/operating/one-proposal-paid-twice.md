# Two approvals at once paid one proposal twice, and a dropped one paid

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** Two managers approved a deposit of 5,000 at the same moment, and 10,000 was credited in 26 rounds of
30. If one dropped it instead, the money still moved.

**Cause.** An approval is the bare payment. Once the proposal had gone, the engine took it for the sender's own.

**Fix.** Under rules 5 the engine remembers when each proposal ended, for as long as an earlier key can run. The same
payment under such a key is `UnknownProposal`, also from the operator's own key. `approve` dates its key by a block that
it read before the list, so no clock or stall can put the key after the end. A new action that names the proposal was
the other choice. It would have left unprotected every program that follows 0.4.0's manual. A program that reads the
list first, and makes its key only after the proposal has ended, still makes a payment of its own, within its own limit.

**Cost.** A pass over the proposals for each of the operator's actions.

**Test.** `fixes::authority::late_approval_pays_nothing` in the engine's tests.
