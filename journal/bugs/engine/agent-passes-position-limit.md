# An agent could build a position of any size past its grant's limit

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** Under a limit of 10 lots, an agent rested a sell that would flip its position to 10 short, closed the
position with a reduce-only order, and let the first fill. Ten rounds made 100 lots.

**Cause.** Reduce-only orders skipped the limit, though other orders had been let through because of what they close.

**Fix.** Under rules 3 a reduce-only order is rejected with `GrantLimit` if the other orders on its side would then pass
the limit. By itself it still always passes.

**Cost.** An agent may have to cancel an opening order before it closes.

**Test.** "An agent cannot close the position that lets another of its orders through" in the engine's `examples.md`.
