# A node whose log could not be read did not say which file, or what to do

**Found by** an independent test of disks and libraries, by a model that had not written it, from reading.

**How it showed.** An I/O error in any segment failed every start with the system's bare message.

**Cause.** The error was passed on as it came. Stopping is right: a log that counts as damaged is cut short for good, and an
error that passes, as when shared storage comes up late, could do that to all seven.

**Fix.** The error names the file, and says to start with an empty folder if the disk has failed for good.

**Cost.** None.

**Test.** `a_segment_that_cannot_be_read_is_named_and_nothing_is_lost` of the store.
