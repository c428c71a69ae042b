# Deleting one of two like nodes on a host made `init` remove the other

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** With two gateways of one home on a host, deleting the first from the list moved the second to its number
and ports. By reading, an archive follower would so have lost its data folder to a plain one's, and one port set by hand
below `first_port` made `init` number every port afresh.

**Cause.** Nodes were matched by host and home or region alone. A new `first_port` was inferred from the lowest port of all.

**Fix.** A gateway's `names` and a follower's `archive` count too. Lines that are the same in every way cannot be told
apart, and `init` says which node it removed. Ports also stay if most hosts begin at `first_port`.

**Cost.** None.

**Tests.** `of_two_nodes_on_one_host_the_one_that_was_deleted_is_removed` and
`a_low_port_that_was_set_by_hand_moves_no_other`, in `crates/formats/config/tests/edits.rs`.

**Since then** the host list [says which node is which, and which is private](../../numbered-hosts.md). That replaced this fix and its tests,
and closed what it left open.
