# `replace-key NAME` could hand one customer's account to another's key file

**Found by** an independent test of the operator's commands, by a model that had not written them. It replaced `ben`'s
key, gave the file away, made a new `ben` that was not onboarded, and ran `replace-key ben` again.

**Cause.** The command looked for the sender by the old keys beside the file, and the venue also names the owner of a key
that has been replaced.

**Fix.** An old key counts only while it is in force, as after a restore. The error's hint now says to check the sender's
number first. It costs nothing.

**Test.** `a_replacement_that_was_undone_can_be_made_again`.
