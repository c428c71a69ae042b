# A stop that was placed as isolated could open as cross

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** The margin mode changed while the stop waited, which put the whole account behind its position.

**Cause.** Only resting orders locked the mode.

**Fix.** Under rules 5 a stop does too.

**Cost.** A trader must cancel its stops in a market before it changes the mode there.

**Test.** `fixes::money::stop_locks_margin_mode` in the engine's tests.
