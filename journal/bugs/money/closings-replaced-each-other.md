# A later closing took the place of an earlier one

- **Who found it:** An independent test of budgets, by a model that had not written them. They had not been released.
- **How it showed:** Lifting one agent's breach left a position open though another agent was still breached. A breach or a supervisor's `close` narrowed the slippage of the owner's `close`, or lost it.
- **Cause:** A position had one closing, with one cause and one slippage.
- **Fix:** It has one for each agent and one for requests. What any of them fills counts for all, and only the owner can narrow one.
- **Tests:** The first four of `budgets/closings.rs`, and the reference model.
- **Cost:** A position that several agents' breaches close is tried once for each.

A second independent test found that a supervisor's `close` could borrow the owner's wider slippage for more lots. Each sender's `close` now has a closing of its own (`a_supervisors_close_does_not_get…`).
