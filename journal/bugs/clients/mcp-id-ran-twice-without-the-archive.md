# An MCP order id filled twice while the archive follower was down

- **Found by:** an independent test of budgets and MCP, by a model that had not written them.
- **How it showed:** The replicas had discarded the order's block. With the follower down, `orders` said that the id had never run, and `place` filled again.
- **Cause:** The server ignored the page's `incomplete`, and took no row for no order. `fills` dropped the flag too.
- **Fix:** An incomplete page with no order is `unavailable`, and `fills` shows the flag. The index outlives discarded blocks, so a new id still gets a whole
  page. The index now also files when each sender was registered, so that blocks lost before then do not count against it.
- **Tests:** `an_order_id_is_not_forgotten_with_its_block`, and `blocks_that_were_lost_before_a_sender_was_registered_hide_none_of_its_orders`.
- **Cost:** If no node's index reaches back to a key's minting, that key can place nothing through MCP, and the owner must mint another. A gateway cannot
  tell a loss for good from a node that is down, so letting such ids through would bring the bug back.
