# An account with 1,022 positions was not liquidated, and that was right

- **Who found it:** An independent test of Hyperliquid's API, by a model that had not written it, as an untraced lead.
- **How it showed:** With equity of 1.3% of its positions' value, the account still had them all after 8 s. Its books had no bids.
- **Cause:** It was below its maintenance margin but not bankrupt, so it could only be sold on the book, where nobody bid. The number of positions plays no part.
- **How that was shown:** On real processes, such an account (equity 1,151, maintenance margin 4,650) kept its 1,022 positions for 8 s. Within 0.3 s of the last bid being placed, it had none.
- **Tests:** `wide_account.rs` plays that with 1,024 markets, and shows that the account is deleveraged once it is bankrupt. Nothing was changed.
