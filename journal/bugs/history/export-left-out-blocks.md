# `export` left out the last blocks of a node that had crashed

- **Found by:** an independent test of the store and the operator's tools, by a model that had not written them.
- **How it showed:** It exited 0 with one of four undone withdrawals, where `verify` read all.
- **Cause:** It went by records alone, and the newest blocks have only input. It checked no hash either.
- **Fix:** It runs such blocks again, and checks each block against its header and its parent.
- **Cost:** A hash of each block, and that replay.
- **Test:** `a_reader_of_blocks_runs_those_without_records_again_and_refuses_another_chains`.
