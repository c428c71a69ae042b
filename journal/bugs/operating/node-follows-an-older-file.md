# A running node followed an older cluster file

**Found by** a model that read the code after an independent test of the operator's tools.

**How it showed.** In a test, the file from before a gateway's replacement was taken again, which admits its old key.

**Cause.** A node checked only that the file was of its venue.

**Fix.** It keeps the newer file, and logs why. `init` only ever raises generations, even to turn a change back. A node
that starts takes the file that it finds, and `status` then names it.

**Test.** `a_file_that_would_let_an_old_key_in_again_is_not_followed` in the network's tests.

**Cost.** Copying an older file back no longer undoes a change. `init` must do that.
