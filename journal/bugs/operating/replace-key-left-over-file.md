# `replace-key` trusted a left-over file, and could destroy the only operator key

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** After an interrupted run, `NAME.next.key` stayed behind. A later run sent nothing and exited 0, or
moved that dead key over the working one.

**Cause.** The work counted as done if the sender had ever had the key.

**Fix.** It is done only if that is the sender's present key and the file holds another. A key that is in place already,
or has ended, is removed and a new one made. One that the venue has not seen is kept, since its message may still run.
If the operator's key is refused, `replace-key` signs with `NAME.next.key`, and other commands say to run it again.

**Tests.** `a_key_that_an_interrupted_replacement_left_behind_is_judged_by_the_venue`, in `tests/clients/customers.rs`.
