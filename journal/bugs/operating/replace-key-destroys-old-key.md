# `replace-key operator` destroyed the key that every earlier backup needs

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** After the operator's key was replaced, a restore of an earlier backup gave a venue whose operator had
a key that was no longer on any disk.

**Cause.** The new file was renamed over the old one, and the command asked for the backup to be renewed too.

**Fix.** The old key is first written beside it, under a name with its public key, and the command says how long to keep
it.
A command whose key is refused tries those kept beside it.

A second independent test found that only the operator's key was kept. After a restore had undone `replace-key carol`,
the venue did not know the key in carol's file, and the same command exited 2. Now every old key is kept, and
`replace-key` finds the sender by them. Commands that move money do not, since the name may have passed to someone else.
`up` tries them too. It had taken the unknown key in a demo trader's file for a new holder's, and by reading did not start
if the operator's was unknown.

**Tests.** The end of `a_key_that_an_interrupted_replacement_left_behind_is_judged_by_the_venue`, and
`a_replacement_that_was_undone_can_be_made_again`, in `tests/clients/customers.rs`, and
`a_restore_that_undoes_the_replacement_of_the_demos_keys_costs_nobody_its_account`, in `tests/operations/up.rs`.
