# A forced start went on without a survivor's unmounted disk

- **Found by:** an independent test of [planned forced starts](../../planned-forced-starts.md), by a model that had not written them.
- **How it showed:** A survivor's primary, or one of its workers, booted with its data disk unmounted. The forced start did not wait, and all of about 70 acknowledged
  orders that only that disk held never ran.
- **Cause:** The primary had copied a lagging peer's chain, so it no longer looked empty. The worker said that it held no batches, so the start gave them up.
- **Fix:** A primary or worker that finds its folder new leaves a mark in it until it has caught up. Mounting the real disk hides the mark. `force-start` refuses a
  survivor that has one, and such a worker says nothing to its primary until the epoch has begun.
- **Cost:** To go on without a disk that is really gone, the operator deletes the mark. The simulator does not model it, since it lies outside the cores.
- **Tests:** `empty_volumes_make_no_venue_even_by_force_and_three_survivors_can`.
