# A survivor that had missed an epoch forced a start without one that had not

- **Found by:** an independent test of recovery, by a model that had not written it.
- **How it showed:** The two ran side by side, and the stale one got its flag first. It started with three empty replicas,
  and the whole of the last epoch was undone, with a confirmed deposit.
- **Cause:** Survivors were known by their vertices, and primaries of different epochs do not link.
- **Fix:** A greeting from a history that began after a primary's last commit marks a survivor too. While a forced primary
  awaits such a one, it does not tell the empty replicas of its flag, so they join the later history. One that
  joins the earlier keeps its marks of the later's survivors.
- **Cost:** To give up a later history whose machines have run beside the survivors, replace those or delete their marks.
- **Test:** the simulator's `a_survivor_that_missed_an_epoch_waits_for_one_that_did_not`.
