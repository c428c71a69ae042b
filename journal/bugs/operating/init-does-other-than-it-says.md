# `init` left a worker on a host that it called shut out, and a refused run changed the authority

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** An edit lowered `shards` and moved a replica, whose retiring worker stayed a member on the old
machine. Until it retired, `init` refused every other edit. And `--authority add` with a mistyped `--replace` failed,
but changed `ca.pem`.

**Cause.** Retiring workers kept their hosts whatever else moved. The authority's step came before the edit's checks.

**Fix.** An edit is now planned and checked whole before anything is written. A retiring worker moves with the nodes
that shared its machine, and stays listed through other edits. The host list is rewritten in one step, and `init` says
when it makes a new venue.

**Test.** `a_retiring_worker_leaves_with_its_machine_and_holds_up_no_other_edit` and
`a_refused_init_takes_no_step_of_the_authority` in the tests of operations.

**Cost.** None.
