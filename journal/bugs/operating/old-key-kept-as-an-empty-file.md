# `replace-key` said that it had kept the old key, and the file was empty

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** The disk filled while the old key was written. A second run exited 0 and overwrote the only copy, so a
restore of an earlier backup locked the operator out.

**Cause.** Secrets were created under their final names, and a failed write left an empty file.

**Fix.** Every secret is written to a draft, and gets its name once it is on disk.

**Cost.** A kill can leave a draft in the folder, which only its owner can read.

**Test.** `a_key_that_could_not_be_written_leaves_no_file_under_its_name`. It failed without the fix.
