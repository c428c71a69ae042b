# A state's `subscribe` threw when React called it

- **Found by:** an independent test of the TypeScript SDK on real processes, by a model that had not written it.
- **How it showed:** `useSyncExternalStore(state.subscribe, …)` threw a `TypeError`.
- **Cause:** It was an unbound method.
- **Fix:** It is bound when it is first read.
- **Test:** "subscribe works as a bare function".
- **Cost:** None.
