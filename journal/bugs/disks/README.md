# Failing disks, memory and the executor's thread

| bug | entry |
|---|---|
| Disks that ran out of inodes stopped the venue with no warning | [no-inodes-stopped-every-replica](no-inodes-stopped-every-replica.md) |
| A log that was deleted while open went on taking writes for up to a minute | [deleted-log-took-writes](deleted-log-took-writes.md) |
| A cold start that could read no snapshot never ended | [no-snapshot-was-readable](no-snapshot-was-readable.md) |
| One failed read or write deleted the whole index of the past | [one-error-cleared-the-index](one-error-cleared-the-index.md) |
| A start removed the newest input if it could not read it | [unread-tail-was-removed](unread-tail-was-removed.md) |
| After a restore, files that could not be read for a moment were judged for good | [unread-pieces-were-judged](unread-pieces-were-judged.md) |
| An old snapshot that failed one read was given up | [old-snapshot-was-given-up](old-snapshot-was-given-up.md) |
| One client's empty pages could take the executor's whole thread | [empty-page-cost-nothing](empty-page-cost-nothing.md) |
| The index of liquidation prices kept the memory of every market's peak | [liquidation-index-kept-its-peak](liquidation-index-kept-its-peak.md) |
| A start that could not read the hashes that it had served forgot them | [unread-hashes-were-forgotten](unread-hashes-were-forgotten.md) |
| A read that failed as an epoch began cost true blocks, or left undone ones counted | [epoch-began-on-failed-reads](epoch-began-on-failed-reads.md) |
| An undone file that could not be read was set aside as an empty one | [undone-file-was-emptied](undone-file-was-emptied.md) |
| One replica's hung archive failed every read of the past at its gateways | [hung-archive-held-every-read](hung-archive-held-every-read.md) |
| What a disk would not give for a while was called too old | [unread-piece-was-too-old](unread-piece-was-too-old.md) |
| A nearly full archive with a gap could keep the logs from being pruned | [full-disk-kept-the-logs](full-disk-kept-the-logs.md) |
| A primary whose writes hung grew by 12 MB a second, and was called ready | [hung-writes-went-unseen](hung-writes-went-unseen.md) |
| A read that one node had held for a second went to no other | [held-read-went-no-further](held-read-went-no-further.md) |
| Memory still grew without end beside a hung disk | [memory-grew-beside-a-hung-disk](memory-grew-beside-a-hung-disk.md) |
| A steady load outran the touching of fresh memory, and the venue dived | [a-steady-load-outran-fresh-memory](a-steady-load-outran-fresh-memory.md) |
| A primary gathered anchors without end while its archive hung | [anchors-gathered-beside-a-hung-archive](anchors-gathered-beside-a-hung-archive.md) |
