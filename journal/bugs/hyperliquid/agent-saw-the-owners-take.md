# An agent could see the owner's take before it ran

- **Found by:** an independent test of recent fixes, by a model that had not written them. No release had it.
- **How it showed:** An agent of another firm polled `WorkingOrders`, saw the owner's crossing replace, and cancelled its own quote
  first. The take filled nothing in up to 24 of 40 tries.
- **Cause:** [A fix](modified-order-was-gone-to-other-links.md) showed an account's queued replaces to all who may read it.
- **Fix:** Only the owner, and keys of the sender's own holder, see one.
- **Cost:** An agent's list lacks another holder's order while that is being modified.
- **Test:** The engine's `an_agent_sees_the_queued_replaces_of_its_own_holder_alone`, which fails without the fix.
