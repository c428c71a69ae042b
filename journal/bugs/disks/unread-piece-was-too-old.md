# What a disk would not give for a while was called too old

- **Found by:** a lead of an independent test of disk faults, by a model that had not written the archivist.
- **How it showed:** During read errors on the only node that had an old key's fate, a look-up said "too old", which is final.
- **Cause:** A piece that could not be read counted as lacking, and so as gone once the peers had denied it.
- **Fix:** While the file is there and the system refuses to read it, readers are told `unavailable`. The index still passes over it, so
  that a bad sector hides no later rows, and files it once it is back.
- **Cost:** A bad sector in the only copy stays `unavailable` until the operator removes or replaces that file.
- **Test:** `what_the_disk_will_not_give_for_a_while_is_never_too_old`.
