# Bugs: the archive, backups and epochs

| what went wrong | entry |
|---|---|
| A busy store's errors were taken for refusals of conditions and of checksums | [store-errors-were-misread](store-errors-were-misread.md) |
| `status` exited 0 while an archive follower lacked blocks | [archive-went-by-a-stale-listing](archive-went-by-a-stale-listing.md) |
| `backup` exited 0 on a copy that lacked fates, which `verify` then failed | [backup-missed-gaps-in-fates](backup-missed-gaps-in-fates.md) |
| The backup of a follower that was cut off exited 0, however old it was | [backup-of-a-cut-off-follower](backup-of-a-cut-off-follower.md) |
| `backup` copied what a replaced replica had left on the host | [backup-of-a-replica-that-had-left](backup-of-a-replica-that-had-left.md) |
| The backup of a lagging replica could lack the last answers | [backup-of-lagging-replica](backup-of-lagging-replica.md) |
| `backup` exited 0 on a backup that held no block | [backup-of-no-block](backup-of-no-block.md) |
| A node with a bad sector never came back if it had missed an epoch, or while clocks were wrong | [bad-sector-and-missed-epoch](bad-sector-and-missed-epoch.md) |
| An old archive's files brought undone deposits and withdrawals back | [copied-pieces-of-an-undone-chain](copied-pieces-of-an-undone-chain.md) |
| One damaged piece of input in the store left a lost venue with no backup | [damaged-input-blocked-a-backup](damaged-input-blocked-a-backup.md) |
| Damage to both a piece's version and its table stopped its node for good | [damaged-version-and-table](damaged-version-and-table.md) |
| One flipped bit in a piece's version stopped its replica for good | [damaged-version-stops-a-replica](damaged-version-stops-a-replica.md) |
| A node discarded a piece whose copy in the store was damaged or gone | [discarded-on-a-listing](discarded-on-a-listing.md) |
| A drill overwrote the venue's fates, and took away its only copy of blocks | [drill-overwrote-the-venues-pieces](drill-overwrote-the-venues-pieces.md) |
| A drill and a restore shared a folder of the store, and readers took one for the other | [drill-shared-the-venues-folder](drill-shared-the-venues-folder.md) |
| Two histories could have one epoch, and were mixed in the store | [epoch-chosen-twice](epoch-chosen-twice.md) |
| Any new epoch made an archive follower drop its history | [epoch-dropped-history](epoch-dropped-history.md) |
| `export` left out the last blocks of a node that had crashed | [export-left-out-blocks](export-left-out-blocks.md) |
| One failed read of each newest snapshot stopped a cold start for good | [failed-read-was-never-repeated](failed-read-was-never-repeated.md) |
| The `fills` query and `export` went on across a restore, and skipped fills | [fills-across-a-restore](fills-across-a-restore.md) |
| Fills beyond 2,000 in one block could not be read through Hyperliquid's API | [fills-of-a-large-block](fills-of-a-large-block.md) |
| A gateway stayed with a follower that was seconds behind | [follower-fell-behind-by-degrees](follower-fell-behind-by-degrees.md) |
| One forced start could begin two epochs | [forced-start-began-two-epochs](forced-start-began-two-epochs.md) |
| After the upgrade, replicas never fetched what only the archive follower held | [history-only-on-follower](history-only-on-follower.md) |
| An archive with a hole just after a restore under rules 2 stops serving its older history | [hole-at-a-fork-hides-history](hole-at-a-fork-hides-history.md) |
| An interrupted `backup` verified, and `restore` dropped its logs in silence | [interrupted-backup](interrupted-backup.md) |
| Blocks that turned up after their span were never listed | [late-blocks-stayed-gone](late-blocks-stayed-gone.md) |
| Nothing could be stored in a bucket with Object Lock | [locked-bucket-took-nothing](locked-bucket-took-nothing.md) |
| 64 gaps that nobody could fill stopped a node from fetching anything older | [many-gaps-hid-older-history](many-gaps-hid-older-history.md) |
| A new archive follower lacked old history while `status` exited 0 | [new-archive-lacked-history](new-archive-lacked-history.md) |
| No fill or withdrawal could be read above 300,000 messages a second | [no-past-under-load](no-past-under-load.md) |
| Nearly full disks had no room to make the span that would free them | [no-room-to-make-a-span](no-room-to-make-a-span.md) |
| Restoring a backup of 0.1.0 without logs kept undone blocks, and never archived the real ones | [old-backup-kept-undone-blocks](old-backup-kept-undone-blocks.md) |
| One damaged file in the store kept a lost venue from being restored | [one-damaged-file-blocked-a-restore](one-damaged-file-blocked-a-restore.md) |
| One block whose input nobody had stopped the index for good | [one-lost-input-stopped-index](one-lost-input-stopped-index.md) |
| With `discard_beyond_mb`, one old order made the whole order history fail | [orders-after-discard](orders-after-discard.md) |
| A damaged piece that its neighbours overlapped was never removed | [overlapped-piece-never-removed](overlapped-piece-never-removed.md) |
| Three seconds of EIO made nodes exit with 78 | [passing-error-asked-for-a-person](passing-error-asked-for-a-person.md) |
| Giving up a lost store stopped trading, if a follower had the past | [past-larger-than-a-disk](past-larger-than-a-disk.md) |
| Withdrawals from a number were `too_old` at one gateway, though other replicas had them | [past-was-too-old-at-one-gateway](past-was-too-old-at-one-gateway.md) |
| Blocks went under another prefix than the operator gave | [prefix-was-escaped](prefix-was-escaped.md) |
| A venue restored from a read-only backup traded for a minute, and then all primaries exited | [read-only-backup](read-only-backup.md) |
| `backup --recent` left out the only snapshot that led to missing records | [recent-backup-lacked-a-snapshot](recent-backup-lacked-a-snapshot.md) |
| A node that had jumped fetched records before their fates, and could report a whole archive without them | [records-fetched-before-fates](records-fetched-before-fates.md) |
| A store that refused a delete kept a damaged snapshot, and could get no more uploads | [refused-delete-in-the-store](refused-delete-in-the-store.md) |
| Rejected orders used up the reserve, and primaries then exited in a loop | [rejected-orders-used-the-reserve](rejected-orders-used-the-reserve.md) |
| A primary's restart forgot that its stopped worker's disk was full | [restart-forgot-a-full-disk](restart-forgot-a-full-disk.md) |
| After a restart, nodes uploaded to an abandoned attempt's files | [restart-joined-an-abandoned-attempt](restart-joined-an-abandoned-attempt.md) |
| With a small `discard_beyond_mb`, a restart lost listed fills and ledger lines | [restart-lost-discarded-rows](restart-lost-discarded-rows.md) |
| `restore` set the live data aside before it had tried the backup | [restore-before-trying](restore-before-trying.md) |
| A restore brought back a shard that had no workers | [restore-kept-a-removed-shard](restore-kept-a-removed-shard.md) |
| On a host with a `secrets/` folder, `restore` chose an epoch of its own | [restore-planned-on-a-host](restore-planned-on-a-host.md) |
| With two drills in the live prefix, readers of the store took the second for the venue | [second-drill-taken-for-the-venue](second-drill-taken-for-the-venue.md) |
| A file that the store had cut short was never mended | [short-file-was-never-mended](short-file-was-never-mended.md) |
| After new disks, some reads of a discarded past passed for whole, and `status` said nothing | [short-past-passed-for-whole](short-past-passed-for-whole.md) |
| A node that got SIGTERM as an epoch began never exited | [sigterm-forgotten-in-a-new-epoch](sigterm-forgotten-in-a-new-epoch.md) |
| A snapshot that took two intervals to download was begun again for ever | [slow-download-never-ended](slow-download-never-ended.md) |
| A start took 52 s after a week | [start-grew-with-the-archive](start-grew-with-the-archive.md) |
| The backup of a cleanly stopped replica verified, and the venue never started from it | [stopped-replica-never-restored](stopped-replica-never-restored.md) |
| While the store was down, a new archive counted as whole | [store-down-looked-whole](store-down-looked-whole.md) |
| After a new epoch, the store's backup lacked most of the history, and verified | [store-forgot-older-epochs](store-forgot-older-epochs.md) |
| After an epoch, a new archive never got the older history that the store held | [store-older-epochs-not-fetched](store-older-epochs-not-fetched.md) |
| A store that lost its newest spans hid all older pages | [store-that-went-back](store-that-went-back.md) |
| Damaged records in the store were not made again | [stored-records-were-not-replayed](stored-records-were-not-replayed.md) |
| A follower that outlived the replicas lost up to 20 s of blocks, even on SIGTERM | [survivor-dropped-its-last-blocks](survivor-dropped-its-last-blocks.md) |
| A fate was `too_old` while the follower that kept it was out of reach | [too-old-while-the-archive-was-away](too-old-while-the-archive-was-away.md) |
| `backup --from` of a live store mixed pages of different moments | [torn-listing](torn-listing.md) |
| Replacing an archive after a restore served undone blocks | [two-histories-in-one-folder](two-histories-in-one-folder.md) |
| With any `discard_beyond_mb`, a new disk never got the old history | [unreached-limit-lost-history](unreached-limit-lost-history.md) |
| A snapshot that could not be opened was deleted as damaged | [unreadable-snapshots-deleted](unreadable-snapshots-deleted.md) |
| An unrelated gap in the records made `backup` pass missing fates | [unrelated-gap-excused-missing-fates](unrelated-gap-excused-missing-fates.md) |
| With a store, `verify` failed a sound new disk | [verify-failed-a-new-disk](verify-failed-a-new-disk.md) |
| `verify` passed for a height that a restore had undone | [verify-ignored-epochs](verify-ignored-epochs.md) |
| `verify` and `backup --from` passed a store that had lost its oldest blocks | [verify-passed-a-store-without-its-start](verify-passed-a-store-without-its-start.md) |
| `verify` exited 0 on damage and on gaps | [verify-passed-on-damage](verify-passed-on-damage.md) |
| `verify` failed on a sound node that had reached `discard_beyond_mb` | [verify-while-discarding](verify-while-discarding.md) |
| The manual's loop for paying withdrawals skipped some after a restore | [withdrawals-loop](withdrawals-loop.md) |
| A worker took every batch, whether or not its disk could | [worker-took-every-batch](worker-took-every-batch.md) |
| While the store was down, one visitor's feeds kept traders' from catching up | [old-feed-held-up-others](old-feed-held-up-others.md) |
| While the store was down, a feed from an old block neither began nor ended | [old-feed-never-ended](old-feed-never-ended.md) |
| A block that an archive follower kept was called too old, also once that was back | [kept-block-was-too-old](kept-block-was-too-old.md) |
| A feed went on after `FeedEnded` for its id | [ended-feed-went-on](ended-feed-went-on.md) |
| A `depth` feed's second update ignored its interval | [depth-came-early](depth-came-early.md) |
| A node that was cut off called a good cursor undone | [stale-node-called-a-cursor-undone](stale-node-called-a-cursor-undone.md) |
| After a store was moved in a mixed venue, pages lacked withdrawals in silence | [moved-store-hid-withdrawals](moved-store-hid-withdrawals.md) |
| A step back to 0.4.0 hid a store whose prefix has a `~` | [step-back-hid-the-store](step-back-hid-the-store.md) |
| A node that added its pieces to a span undid another's change | [manifest-change-was-undone](manifest-change-was-undone.md) |
| Damage to an old span stayed until somebody read it | [old-spans-were-not-scrubbed](old-spans-were-not-scrubbed.md) |
| A kill while the index began a volume cleared all volumes | [unborn-volume-cleared-the-index](unborn-volume-cleared-the-index.md) |
| A store that lists out of order seemed to lack files | [unordered-listing-was-cut](unordered-listing-was-cut.md) |
| `restore` counted blocks that it did not put in place | [restore-read-unlisted-files](restore-read-unlisted-files.md) |
| A cold page of orders across many short spans took 40 s | [cold-page-took-40-seconds](cold-page-took-40-seconds.md) |
| The first start on a large old archive waited while its pieces moved | [start-waited-for-the-shelves](start-waited-for-the-shelves.md) |
| A second restore with the same epoch took the first one's cursors | [rival-took-a-fills-cursor](rival-took-a-fills-cursor.md) |
| The backup that 0.2.0 had restored did not bring back the blocks before a hole at its fork | [restored-backup-proved-nothing](restored-backup-proved-nothing.md) |
| The last 0.1 s before a crash escape the check of replayed hashes | [last-hashes-escaped-the-check](last-hashes-escaped-the-check.md) |
| `restore` exited before its marks were on the disk | [restore-left-marks-unsynced](restore-left-marks-unsynced.md) |
| After a store was moved, pages lacked old rows and called themselves whole | [copied-summary-hid-rows](copied-summary-hid-rows.md) |
| `verify` called a sound replica a mismatch, and `export` of one failed now and then | [sound-replica-was-a-mismatch](sound-replica-was-a-mismatch.md) |
| `verify` and `export` passed over stored blocks before a gap in the records alone | [stored-blocks-were-passed-over](stored-blocks-were-passed-over.md) |
| The backup of a replica that had died long ago exited 0 | [backup-of-a-dead-replica](backup-of-a-dead-replica.md) |
| After a restore, `backup` and `verify` passed an archive follower that had a gap | [restored-archive-kept-a-replicas-mark](restored-archive-kept-a-replicas-mark.md) |
| After a restore, an archive follower gets no past while the store refuses writes | [archive-waits-for-a-writable-store](archive-waits-for-a-writable-store.md) |
| A read of the past could miss a block that its client had seen | [stale-read-after-a-snapshot](stale-read-after-a-snapshot.md) |
| A mistyped `--after-epoch` gave confirmed orders a false height | [far-epoch-gave-a-false-height](far-epoch-gave-a-false-height.md) |
| With nearly full disks, rejected orders got cancels throttled and cut the SDKs off | [full-disks-hurt-cancels](full-disks-hurt-cancels.md) |
| `verify` passed a backup that `backup` called not whole | [verify-passed-a-hole-in-the-last-fates](verify-passed-a-hole-in-the-last-fates.md) |
| A restore across 1,024 epochs gave messages a false epoch | [old-backup-gave-a-false-epoch](old-backup-gave-a-false-epoch.md) |
| With nearly full disks, many quiet holders used up the reserve in minutes | [quiet-holders-used-the-reserve](quiet-holders-used-the-reserve.md) |
| Replicas gave records up while the venue went on admitting all that it was offered | [records-were-dropped-before-load-was](records-were-dropped-before-load-was.md) |
| `trace` said that an order which rested had never run | [a-key-from-ahead-was-sought-too-late](a-key-from-ahead-was-sought-too-late.md) |
