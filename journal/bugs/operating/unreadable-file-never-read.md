# A cluster file that was unreadable at first was never read, so a removed gateway went on acting

**Cause.** The watcher noted the file's time and length even when the read failed, and `chmod` changes neither.

**Fix.** [Watched files](../../never-waiting.md) are read whole each time.

**Test.** `a_file_that_could_not_be_used_is_read_again_though_its_time_and_length_stay`.
