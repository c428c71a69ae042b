# Bugs: upgrades

| what went wrong | entry |
|---|---|
| A backup taken during the upgrade got a snapshot of an empty venue | [backup-during-upgrade](backup-during-upgrade.md) |
| An archive that was long away after a restore under rules 2 does not serve its older history | [fork-under-rules-2-not-recorded](fork-under-rules-2-not-recorded.md) |
| Going back to 4d97630 and upgrading again left abandoned blocks amid the store's | [going-back-mixed-the-store](going-back-mixed-the-store.md) |
| Narrowing a grant made replicas diverge, and a cold start rewrote that block | [grant-cost-diverges](grant-cost-diverges.md) |
| A program built with 0.1.0 misreads the prices of a market with a fine tick | [release-0-1-0-misreads-a-fine-tick](release-0-1-0-misreads-a-fine-tick.md) |
| A cold start could rewrite blocks that clients had read, and nothing noticed | [replay-with-another-hash](replay-with-another-hash.md) |
| A piece of an unknown version was replaced as damaged | [unknown-version-replaced](unknown-version-replaced.md) |
| After the upgrade, fills and ledger lines of discarded blocks were no longer listed | [upgrade-deletes-the-index](upgrade-deletes-the-index.md) |
| An upgrade in a crash misses solvent values that exist, so the fund or the savers pay | [upgrade-gives-up-on-a-chain](upgrade-gives-up-on-a-chain.md) |
| An upgrade in a crash that had partly come back left a debt to the fund, a bystander or the savers | [upgrade-settles-at-the-wrong-end](upgrade-settles-at-the-wrong-end.md) |
| An upgrade split the replicas if a grant had been narrowed since some of their last snapshots | [upgrade-splits-on-a-grant](upgrade-splits-on-a-grant.md) |
| After an upgrade with a doubtful grant, one absent and one pausing replica hold up the other five | [upgrade-waits-on-a-pausing-replica](upgrade-waits-on-a-pausing-replica.md) |
| The command line called a later release's block damaged | [command-line-failed-at-later-records](command-line-failed-at-later-records.md) |
| The pause of an upgrade grew with the number of accounts | [pause-grew-with-accounts](pause-grew-with-accounts.md) |
| A venue that left rules 4 followed the wall clocks however far | [leaving-rules-4-followed-any-clock](leaving-rules-4-followed-any-clock.md) |
| Every new fix changed rules 6 | [a-new-fix-would-fork-rules-6](a-new-fix-would-fork-rules-6.md) |
| `finalize` took one step, and said that the upgrade was final | [finalize-took-one-step](finalize-took-one-step.md) |
| `operator recall` gave up at the first order whose block was discarded | [recall-gave-up-at-a-discarded-block](recall-gave-up-at-a-discarded-block.md) |
| `status` hid what an unfinalized venue risks, and promised a way back that was gone | [status-invited-a-wait](status-invited-a-wait.md) |
| A node that passed two versions at once marked its folder with the older | [two-marks-of-rules-raced](two-marks-of-rules-raced.md) |
