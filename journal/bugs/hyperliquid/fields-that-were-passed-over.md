# Six fields and rules of Hyperliquid's were missing

**Found by** a model that compared the adapter with other clients' schemas and bug reports. Hyperliquid itself was not run.

| how it showed | fix | test |
|---|---|---|
| A modify with `"a": true` got 422 | It is taken. If the old order is gone, the new one is placed under the item's next key, where every copy ends up | `a_modify_that_always_places…` |
| An entry listed no `children`, so a client cancelled its stop | Lists and `orderStatus` show the stops that name it. That costs `orderStatus` of an open order one more query | `an_open_entry_lists_its_exits_as_children` |
| `userFillsByTime` ignored `reversed` | It gives the newest, and all fills of the last time that it reaches | `reversed_fills_…` |
| `userEvents` never told of the venue's cancels or of a liquidation | Both are sent | `a_liquidation_is_foretold_marked_and_paid_for` |
| A listener of a busy channel was closed after 300 s | A message either way keeps a socket open | `a_silent_listener_is_closed_only_if…` |
| `l2Book` ignored `fast` | It is a channel of its own, with 5 levels and the mark | `a_fast_book_has_five_levels…` |

**A wrong guess.** I first let a modify by cloid that always places go through the usual search for its missing order. That search cancels the cloid
under the request's own nonce, which would have stopped the new order too.

**What is left.** No block holds an account's equity at its liquidation, so `liquidated_account_value` is 0. The schemas allow no null there.
