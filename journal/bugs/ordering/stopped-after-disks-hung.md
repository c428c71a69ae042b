# After its disks had hung once, a quiet venue stayed stopped for half as long again

**Found by** an independent test of the service, by a model that had not written it. After a hang of 12 s, no block came
for 6 s more.

**Cause.** The last sync stands for the disk until another has run. On slow disks the leader writes only seals, and the
next was due 2.5 such syncs after the last. So nothing measured the disks again.

**Fix.** Once all has been committed for 500 ms, the leader writes an anchor, however slow the disks seem.

**Cost.** Where every sync takes over about 330 ms, a seal or a takeover may wait behind that anchor.

**Test.** `a_quiet_venue_goes_on_soon_after_its_disks_have_hung`.
