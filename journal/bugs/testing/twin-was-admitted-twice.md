# The checker let each copy of one key use share

**Found by** a review of the checks, by a model that had not written them.

**How it showed.** A holder sends one key many times at once, and no reply is flagged as a duplicate. The checker then passed
two throttles of that holder, though it had sent only three keys.

**Cause.** Each copy that was told an outcome counted as admitted. So the copies put the holder over its floor, and each one
beyond it excused a throttle. Copies that overlapped were also each billed the key's steps.

**Fix.** Only a key's first copy to get in uses share. The others cost nothing, and must still be in time.

**Cost.** The checker keeps a hash of each key of the last 10 to 20 s.

**Tests:** the checker's `a_key_is_admitted_once_though_each_copy_is_told_that_it_ran`.
