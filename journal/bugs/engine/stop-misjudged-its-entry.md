# A stop was disarmed by a move, or armed by an entry that opened nothing

- **Who found it:** an independent test of the engine, by a model that had not written it.
- **How it showed:** After a half-filled entry was amended, its moved stop awaited a fill and let the mark pass. An
  entry of another market, or one on the stop's own side, armed a stop that closed an older position.
- **Cause:** An entry's fills, side and market were looked at only if it rested when the stop came.
- **Fix:** Fills count along the entry's chain, whether it rests, is queued or has been overtaken. Only a fill on the
  other side arms a stop, and an entry on its own side unties it. The account and side of a take that fills are kept for
  as long as its key.
- **Cost:** Rules 5. One row for each take that fills, for 12 s. Its time has not been measured.
- **Test:** The engine's `fixes/orders/moved_stop_stays_armed.rs`, `fixes/orders/entry_opens_position.rs`.
