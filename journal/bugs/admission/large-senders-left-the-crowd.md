# Beside floods of large messages, plain flooders got 1.4 shares

**Found by** an independent test of admission, by a model that had not written it.

**How it showed.** Nine flooders of single cancels got 70 a second each, where a share was 50. Nine others sent cancel-manys
of 200.

**Cause.** Workers passed a large message only every 3 s, so the engine left most of their senders out of its crowd. Its
floor was then above all that workers passed.

**Fix.** Workers count the holders that the engine seldom sees. Where that lifts its floor above the level, they pass the
others 1.05 shares, not up to 1.4. The engine cannot count such holders for longer: one that has stopped must not lower the
floor.

**Cost.** A flag in the report of usage, which 0.4.0 ignores. In such a flood, the demand that shards tell each other is 32
bytes longer. A worker of 0.4.0 then ignores it, and leaves more to the engine.

**Tests:** `senders_of_large_messages_count_in_the_crowd`. In nine variants, with sizes from 40 to 1,000, plain flooders got
1.00 to 1.06 shares.
