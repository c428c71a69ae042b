# A closing went on by terms, or for a position, that had gone

- **Who found it:** An independent test of budgets, by a model that had not written them.
- **How it showed:** A closing ignored a new grant's slippage, and a `lift-breach` after a revocation was `done` but did not stop it. It sold a position that the owner had opened just after
  closing the old one. And the loss limit of a retired key sold the owner's own position.
- **Cause:** A closing copied its terms as it began, and looked at the position only at each try. Retiring a key left its limits in force.
- **Fix:** A new grant revises its agent's closings, and a lift always ends them. The fill that ends a position ends its closings. Retiring a key ends its loss limits.
- **Tests:** `a_closing_ends_with_its_position`, `a_closing_follows_a_new_grant`, `a_lift_stops_a_closing…` and `a_retired_keys_loss_limit_closes_nothing`.
- **Cost:** While any closing waits, each fill looks up its two positions' closings.

A second independent test found two holes in that fix. A grant that went from `freeze` to `close` began no closing, and a renewed grant brought a retired key's limit back. Both are mended, and have tests beside the others.
