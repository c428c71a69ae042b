# After a stall, the first costly takes got all of its capacity

**Found by** an independent test of admission, by a model that had not written it.

**How it showed.** Four equal takers got from 63 to 159% of their part around a stall of 0.8 s.

**Cause.** Debts run out in a stall, so each holder had the credit of one that is alone. The oldest take had the most, and
could spend it all.

**Fix.** Under rules 5 (`StepsKeepTheirTurn`), a take's steps have only the credit from before it arrived, as they would have
had in time.

**Cost.** One costly take that waited is cut where it would have been had it not waited.

**Tests:** `costly_takers_split_the_capacity_of_a_stall_evenly`, where takers are within 5% of their mean and the venue
admits 109%, and the engine's `steps_keep_their_turn.rs`.

Takers still got up to 113% of their part, which was [another bug](a-stall-moved-takers-shares.md).
