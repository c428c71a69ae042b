# After two set-backs, `set-clock` could not go below the first one's time

**Found by** an independent check of clients' records, by a model that had not written the code.

**How it showed.** A venue 2 h ahead was set back by 1 h, and then by 4 s. After each further command its clock skipped to
1 h ahead again.

**Cause.** A set-back joined all spent times that had passed into one range from the beginning of time.

**Fix.** It keeps up to 16 of them apart, and beyond that joins the nearest. The same goes for the clock's runs between
outages. There the oldest two were joined, even across a leap, so `set-clock` did nothing after 16 outages on wrong clocks.

**Cost.** More ranges to compare each key with, in a venue whose clock has been set back several times.

**Tests.** `a_set_back_stands_after_any_number_of_small_ones` and `…of_outages`, in the engine's `set_back.rs`. Each failed without the fix.
