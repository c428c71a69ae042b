# A follower that lost `archive = true` deleted the only copy of old blocks

**Cause.** `init` said only that the follower had changed. With `discard_beyond_mb`, it then discarded like any other.

**Fix.** An archive marks its folder with `.archive`, and a follower with that mark and without the setting exits with 78. `init` says what
the change means. The name begins with a dot, so 0.5.0 and backups pass it over. An archive gets the mark at its first start on this release.

**Test.** `an_archive_that_loses_its_setting_does_not_start_until_its_mark_is_removed`, which failed without the fix.
