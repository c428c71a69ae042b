# A test of the command line failed when `status` met an election

- **Who found it:** The full tests, at a load of 400 on 32 cores.
- **How it showed:** `released::command_lines` wanted exit 0 from `status --json`, which said that one primary was waiting for a leader.
- **Cause:** The test was wrong. It holds the words of an earlier release, and took for granted that a starved host causes no election.
- **Fix:** Only `status`, and only with that answer, is asked again. Every word and the exit code are still demanded.
- **Test:** That one.
- **Cost:** It no longer sees an election on an idle venue. The simulator and the tests of failover judge those.
