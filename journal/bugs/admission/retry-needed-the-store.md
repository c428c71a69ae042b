# A retry just past its deadline was refused while the store was down

**Found by** the simulator, in seed 221.

**How it showed.** Retries of keys that had run seconds before got `unavailable`.

**Cause.** A disk let go of a span's fates as soon as it had read them back, when the newest were 13 s old. Their blocks
followed within two snapshots.

**Fix.** The newest quarter of a span's length stays on the disk, with its fates: about 100 s by default. A disk that lacks
room lets go at once.

**Cost.** A disk holds up to a quarter of a span more.

**Tests:** the simulator's `an_old_key_gets_its_outcome_while_the_store_is_down`. It trades just before a span's end, and
waits until every disk has let go, so it rests on no draw.

**Left.** An older key still needs the store. No fix exists while disks stay flat: the store is then the only copy, so any
answer but `unavailable` would be a guess. An archive follower keeps all.
