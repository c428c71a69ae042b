# A follower that lost `archive = true` deleted the only copy of old blocks

**Cause.** `init` said only that the follower had changed. With `discard_beyond_mb`, it then discarded like any other.

**Fix.** An archive marks its folder with `.archive`, and a follower with that mark and without the setting exits with 78. The name begins with a dot, so 0.5.0 and backups pass it over. An archive gets the mark at its first start on this release.

That left an archive which loses the setting before that start, as an independent test showed. Its folder looks like a plain follower's, so
the node cannot tell. `init` can, and now refuses the edit, as it does when a gateway changes between private and public.

**Test.** `an_archive_that_loses_its_setting_does_not_start_until_its_mark_is_removed` and `an_archive_cannot_become_a_plain_follower`. Each failed without the fix.
