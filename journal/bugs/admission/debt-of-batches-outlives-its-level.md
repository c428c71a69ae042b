# A debt run up by batches left its holder without cancels

**Found by** an independent test of the fixes to admission, by a model that had not written them.

**How it showed.** A holder sent 100 cancels in one message to each of seven gateways, and 39 others then joined the overload.
It went on sending over its floor, and got no cancels for 20 s, while they got 25 a second. Such a debt was also still owed
in the next overload, however long the calm between them.

**Cause.** A debt was kept only in messages. [Its limit](debt-outlived-its-level.md) allowed for seven of the holder's
largest message at any level, and covered only one of the holder's deficits. A calm paid nothing back.

**Fix.** Every deficit also keeps the time at which its debt would be paid, if each charge were paid at the rate that it was
made at. The debt lapses 250 ms after that. This replaces the limit.

**Cost.** A holder takes 192 bytes in each class, where it took 128. One that runs up a debt just before the level falls pays
for it in time, and so with fewer messages than it got. One that [pays back a burst](burst-at-every-replica.md) gets 84% of its
part in the 2 s after it, where it got 89%. With none of the 250 ms, two tests of even shares and of the capacity failed.

**Tests,** in admission's `cheats.rs`: `a_debt_of_batches_shrinks_with_the_level` and
`a_debt_from_one_overload_is_not_owed_in_the_next`. Both fail without the fix.
`a_lapsing_debt_gains_at_most_one_message_when_the_level_falls` bounds what a lapse can gain.
