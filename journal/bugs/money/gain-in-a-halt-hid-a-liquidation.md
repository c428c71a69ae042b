# A gain in a halted market made an account look safe just before it was liquidated

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** `liquidationPx` was 43,114, and the position was liquidated at 47,000. The account's view had equity of
  12,928 and a maintenance margin of 4,375.
- **Cause:** Liquidation leaves out a net gain in frozen markets. The view's equity had it, and nothing showed how much it was.
- **Fix:** The view adds that gain to the maintenance margin. `liquidationPx` follows from the view.
- **Cost:** During a halt that figure is more than the sum over the positions. For a position in the halted market itself,
  `liquidationPx` is nearer the mark than the true one, by that gain.
- **Test:** The engine's `a_gain_in_a_halt_does_not_make_an_account_look_safe_from_liquidation`, and the comparison of every
  view with the reference model.
