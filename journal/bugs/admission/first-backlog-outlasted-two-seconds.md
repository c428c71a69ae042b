# An overload's first backlog outlasted its first two seconds

**Found by** the simulator's tenfold overload, which failed whenever its draws moved.

**How it showed.** One window admitted 88 to 90% of the capacity. Four of six seeds failed.

**Cause.** A backlog was worked off in proportion to its size, so about 130 ms were left after 2 s. Copies behind it found that much
less capacity. The window that failed ends 200 ms after the flood, so it can spare only 1%.

**Fix.** A backlog that is a second old is worked off over 0.2 s, not 0.6. With 0.24 s, that window admitted 91.0 to 91.4% in four seeds, and
windows within the flood 100%. Hurrying only what is beyond 100 ms gave 89.9 to 90.8%.

**Cost.** The capacity falls further while a backlog lasts.

**Test:** `tenfold::of_cancels_is_shared_fairly_after_two_seconds`.
