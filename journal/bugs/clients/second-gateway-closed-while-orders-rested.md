# Both SDKs closed the second gateway while orders rested

- **Who found it:** an independent test of the clients, by a model that had not written them.
- **How it showed:** After a cancel-all in another market, a cancel at a frozen gateway took over 300 ms instead of 37.
- **Cause:** A count of resting orders rose by 1 for a ladder, and fell by every order that a sweep removed.
- **Fix:** The SDKs keep the keys of resting orders. Only a cancel of the key, its replacement, or a cancel-all of
  everything clears one.
- **Cost:** The second gateway is kept longer after narrow sweeps.
- **Test:** `a_sweep_of_other_orders_leaves_ours_resting`, in both SDKs.
