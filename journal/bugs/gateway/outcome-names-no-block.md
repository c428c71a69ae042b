# When an epoch began, outcomes named a block that never existed

**Found by** an independent check of the clients' record, by a model that had not written it.

**How it showed.** Messages that were answered just before `set-clock` were told height N, and their block was sealed as
10^12 + N. Asking for block N gave `EpochEnded`, which says that it may be undone.

**Cause.** Cancels and post-only orders are answered at their commit, and the open block itself began the new epoch.

**Fix.** Under rules 3 the open block is sealed at once in the old epoch, and a block with no batches sets the clock back.
A restore or a forced start must move the open block, since its old height may have been used. Look-ups then give its new one.

**Cost.** A set-back takes one more block. The first seal of an epoch reads every remembered key.

**Tests.** `the_block_that_sets_the_clock_back_has_no_batches` among the drawn DAGs, and
`a_look_up_names_the_block_that_began_an_epoch_by_its_new_height` in the engine's `set_back.rs`.
