# An MCP order id ran again after the grant had moved, or after `not_authorised`

- **Found by:** an independent test of budgets and MCP, by a model that had not written them.
- **How it showed:** An id filled, the owner moved the grant to another account, and a repeat filled there too. An id that was rejected for a market outside the
  grant filled once the market was added.
- **Cause:** An id belongs to a key, but the history was read by account. The key may not read its old account, and no account's history has an order that was
  rejected for lack of authority.
- **Fix:** A fence names its account, and the index lists a sender's fences and unauthorised orders by label. `Which::Fenced` reads a sender's own orders with a
  label on all of those accounts.
- **Tests:** `a_label_is_found_where_its_sender_can_no_longer_read_or_could_not_trade`, and `test_an_id_stays_used_when_the_grant_moves_or_widens`.
- **Cost:** A row in the index for each fence, each registered sender and each labelled order that is rejected as not authorised. Other orders add none.
