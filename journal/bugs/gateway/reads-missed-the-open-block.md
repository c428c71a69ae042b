# Snapshots and pages lacked what the client had just been told

- **Found by:** an independent test of the clients, by a model that had not written them.
- **How it showed:** With no fault, 24 of 120 snapshots lacked a bid that a query had just shown, and 22 of 120 pages called
  a cancelled order open.
- **Cause:** A view may hold part of the open block, but its connection remembered only the sealed one. A page holds only
  sealed blocks, but did not wait for the seal of an outcome.
- **Fix:** A view counts as word of the open block, as an outcome does. A read of the past waits for the seal of all that its
  connection has heard of.
- **Cost:** A page that follows an outcome or a view waits up to one block.
- **Test:** `a_view_may_have_shown_the_open_block_which_the_next_node_must_have` and
  `a_page_of_the_past_waits_for_the_seal_of_an_outcome`.
