# Resting orders filled past an agent's total value

- **Who found it:** An independent test of budgets, by a model that had not written them.
- **How it showed:** A bid from before the grant opened 400,000 under a limit of 5,000. After the venue had closed a position, a sale that had been set against it opened twice the limit.
- **Cause:** The total was checked only when an order was placed.
- **Fix:** A resting order is held to it at each fill too. To remove orders at a new grant and at a closing would have left the owner's own trades, and deleveraging, as further ways.
- **Tests:** The last two of `budgets/closings.rs`, and the reference model.
- **Cost:** A fill on an account with such a limit reads its cached bound. If that does not settle it, the account's positions are read once for each take.
