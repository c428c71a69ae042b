# Snapshots that do not pause blocks

The engine has one thread, and a snapshot is written by another. Figures are from the `snapshot` scenario of
`cargo bench -p tidewater-engine` on a heavily loaded machine, with the three versions run side by side.

I began with pages that are copied on their first write. Taking the snapshot was quick, and I thought that
was the end of it. But cancels write all over the tables, so the next thousand messages copied nearly
everything: the pause had only moved. On memory not touched before, those messages took 115 ms.

With a million orders and 18 million keys, on warm memory, in ns a message:

| version | the next 1,500 messages | the next 225,000 |
|---|---|---|
| 9965748: copy a page on its first write | 10,033 | 1,474 |
| 73ba41f: copy only the row, into a patch, for as long as the snapshot lives | 4,282 | 1,968 |
| 78be44c: patch at first, and copy the page after 0 to 255 writes | 3,103 | 892 |

The last row also has the other gains of its commit, which were worth about a third.

Patches alone remove the spike, but every read of a patched page costs more misses, for all the time that the
snapshot takes to write. At full rate that is worse than one pause. So a page is copied in the end, and the
pages differ in when, which spreads the copying over tens of thousands of messages.

Sharing a page costs two allocations. With keys in pages of 1,024 the snapshot itself paused for 1.3 to 3.9 ms;
with pages of 8,192 it takes 0.6 to 0.8 ms. That snapshot is 619 MB, and takes about 3 s to restore.

The state hash is a sum of 128-bit hashes of rows, folded through BLAKE3. It does not depend on where a row is
stored, so a restored engine may lay its rows out differently. A test damages every byte of a snapshot in turn,
which shows that the hash covers all that is stored. A sum would not withstand a replica that lies; ours only
crash.
