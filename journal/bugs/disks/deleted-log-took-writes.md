# A log that was deleted while open went on taking writes for up to a minute

**Cause.** Linux keeps an open file that has no name. The folder was checked only when another file was opened, so the node vouched for
records that no restart would find. That is a wiped disk, which the fault model allows, but it went unnoticed.

**Fix.** After each sync, `statx` asks for the number of links, and nothing else: asking for times would make Linux 6.13 and later keep finer ones.

**Test.** `a_write_to_a_log_that_was_deleted_while_open_fails`, which failed without the fix.
