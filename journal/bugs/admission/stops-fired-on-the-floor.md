# Stops fired though their holder had no share left

**Found by** an independent test of admission, by a model that had not written it.

**How it showed.** Thirty stops of one holder spent five minutes of its share in 0.1 s.

**Cause.** A stop fired if its holder had room by its share or by its floor. A firing does not count against the floor, so that never ran out.

**Fix.** It goes by the debt alone (`StopWaitsForShare`).

**Cost.** A stop that is not reduce-only may wait longer, as the manual always said.

**Tests:** the engine's `stop_waits_for_share.rs`.
