# After the clock was set back, an hour's funding could pass its cap

**Found by** a model that tested the engine and had not written it, from reading the code.

**How it showed.** With 600 samples taken before `set-clock` and 720 after, the rate was 0.92% where the cap is 0.5%.

**Cause.** The rate is the capped hourly rate times samples / 720, and a set-back keeps the samples of the hour.

**Fix.** Under rules 3 an hour counts at most 720 samples. All of them still go into the mean.

**Cost.** None.

**Test.** `money::funding::an_hour_that_the_clock_was_set_back_in_is_charged_as_one` in the engine's tests.
