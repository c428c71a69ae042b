# A second `set-clock` to an earlier time was undone at once

**Found by** an independent test of the executor, by a model that had not written it, from reading.

**How it showed.** A venue was a year ahead, and was set back by half of that and then by the rest. Its clock skipped
straight to where the first command had left it, and no command could correct it.

**Cause.** A set-back marked every time up to its target as spent, and the clock skips spent times.

**Fix.** Under rules 3 it marks only the times through which the clock has run, and those that the wall clocks showed
during the last run, since keys of those have expired.

**Cost.** One more range to compare each key with, in a venue whose clock has been set back.

**Test.** `a_second_set_back_stands_and_revives_no_key`, in the engine's `set_back.rs`.
