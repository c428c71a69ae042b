# A closing order can get `OpenInterest` though that would not bar it

- **Who found it:** Seed 2,082,047 of the engine against its model, the one that still differs of 100,000.
- **How it showed:** The engine rejected a large reduce-only order in an unsettled market, and the model ran it.
- **Cause:** A holder with no share left may have only four orders read for such an order, and beyond that it is rejected unread. 0.4.0
  has that rule, and so does the manual. The model keeps no ledger. But the contract says that a closing order is never cut for its share.
- **Fix:** None was tried. [Without the rule](../../the-ledger.md), rejected closing orders fill seals at no cost to their holder.
- **Test:** `known_issue_a_closing_order_with_no_share_left_gets_open_interest_only_if_that_bars_it`.
- **Cost:** None.
