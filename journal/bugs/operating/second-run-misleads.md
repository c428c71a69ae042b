# `init`, `replace-key` and `open-account` misled when they were run again after a kill

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** `init` said that no node had changed, though no run had asked for the restarts. `replace-key WHO NEW`
failed, though the key was replaced. `open-account` with no deposit opened a second account.

**Cause.** None of them looked for what an earlier run had done.

**Fix.** `init` keeps the file from before, as `cluster.before.toml`, until it has printed its report. `replace-key`
asks whose the new key is, and the operator logs in with it if need be. `open-account` always has a reference. A
left-over key that the venue never saw may have leaked since, so `replace-key` keeps it only as a spare, and makes
another.

**Cost.** An owner's second empty account needs `--reference`, as the manual already said.

**Test.** `init_repeats_what_an_interrupted_run_has_not_said` and
`a_key_that_an_interrupted_replacement_left_behind_is_judged_by_the_venue`.
