# An owner was told that its agent's filled order "never ran and never will"

- **Found by:** an independent test that played a firm with several agents, by a model that had not written the code.
- **How it showed:** `history orders` listed an agent's key as filled, with no sender. `fate` with that key said that it never ran.
- **Cause:** A key belongs to its sender, and a look-up searches only the asker's. The command printed that answer without saying so.
- **Fix:** `fate` and `certificate` say whose keys they searched whenever they find nothing, and where to look. `history orders` has
  a column for the sender, as `orders` had. The JSON API's reference and the Python SDK say the same of `never_ran`.
- **Not chosen:** Searching the agents' keys too. Two senders may use one key, so a fate would no longer be one answer, and an SDK
  that asks about its own key must not be given an agent's outcome.
- **Cost:** A script that counts the columns of `history orders` must add one.
- **Test:** `an_owner_is_not_told_that_its_agents_order_never_ran`.
