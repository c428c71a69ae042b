# Orders that had ended still held labels, showed as open and turned other orders away

**Found by** independent tests of the engine and of the connectors, by models that had not written them. The part about
timers was a limit in the manual.

**How it showed.** After a large cancel-all, a labelled order got `TooManyOrders`, and a link's order `duplicate cloid`.
When thousands of switches or grants fell due together, the orders of those that waited still showed, held margin and
turned post-only orders away. A switch that waited also removed orders placed after its time, and could be set again so
that it never fired. Pages of past orders listed dead ones as open for up to 2 s.

**Cause.** Dead orders were cleared before most checks, but not those of labels. Only matching knew of waiting timers.

**Fix.** Under rules 3 a label's dead orders are cleared before it is checked, and the dead do not count towards the
venue's limit on orders. Whatever meets an order of a timer that waits fires that timer first (`overdue.rs`). A link's
queued order that has been cancelled no longer holds its label, which had rejected the third replace of a chain in a block.
The index of the past files each large sweep, and ends the orders that came before it.

**Cost.** One more branch for each message, cancels too.

**Tests.** `an_order_that_has_ended_counts_for_nothing` runs seeded traffic through an engine with dead orders and waiting
timers, and one that removes every order at once. It found the switch that removed later orders.
`dead_orders_do_not_count_towards_a_label`, `a_dead_order_holds_no_label`,
`a_label_passes_along_a_chain_of_queued_replacements` and `the_orders_of_a_timer_that_waits_do_not_show_or_turn_others_away`
pin the cases, and the executor's `the_orders_of_a_large_sweep_are_removed_at_once` the pages.
