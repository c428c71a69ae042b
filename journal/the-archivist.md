# The archive on a thread of its own, and the last second

## The problem

Over half of the `executor` crate was not execution: the archive's writer and reader, repairs, the store, epochs and
`verify`. Their heavy work already ran on disk queues, but the trading thread polled all of it after every step, and
made blocking calls of its own. It read each 256 KiB chunk of a snapshot that it lent, called `statvfs` four times a
second, listed the folder and cut pieces at a new epoch, and read a header for each block that ran again.

Separately, input reached the disk only with a snapshot, or once 32 MiB waited. A follower that outlived the replicas had
run block 725, and its backup ended at block 122, after a clean stop that `backup` itself had advised.

## Where the work runs

| option | why not, or why |
|---|---|
| Run the archive's turn as a task on a disk queue | The simulator would need no change. But every completion wakes the trading thread, which cannot tell whose it was, so it would go on scheduling turns |
| A node of its own, with its own links | Bulk bytes would leave the trading thread too. It needs a port, a certificate and a line in every cluster file |
| **A second pure machine behind a queue** | A node gives it a thread, and the simulator polls the two in turn and can leave one stuck |

Only the last was built. Its price is that chunks and answers still pass through the executor's TLS links, as they did.

The executor keeps what needs the engine at a seal: when to take a snapshot, and whether a block matches what was given out.
For the second I first meant to read all archived headers at the start. A node whose newest snapshots are damaged may start far
back, so that has no bound. It asks the archivist for 64 at a time, and only while blocks run again.

A downloaded snapshot was first loaded on a queue of its own. The fake disk stalls all queues together, which showed that this
gained nothing: no block runs meanwhile. The archivist's thread loads it.

The split showed a race that the tests' order of calls had hidden. After a jump, the files that were set aside could be taken back
before the downloaded snapshot was on the disk. Their old snapshots were then left behind, and with them the proof that
a restart needs to serve those blocks. Taking back now waits for that write.

## The last second

| option | cost |
|---|---|
| Flush at SIGTERM, and when no block has come for a second | Nothing, but a power cut that takes all hosts at once still loses 20 s |
| Cut a piece every half second | 170,000 files a day of input alone, in place of 4,320, each listed and uploaded |
| Give followers a log | A second format for `backup`, `verify` and `restore` to read, and 53 bytes a message in place of 26 |
| **Small files in the format of a piece, under another name** | Input is written twice, unless its piece comes within 0.4 s. Two or three more files a second are made and removed |

The first and the last were built. The small files could have been ordinary pieces, since a catalog drops one that lies within
another. But peers would fetch them, the store would get them, and a long `verify` of a running node would always find its last
files gone. Under the name `tail-` only a start and the readers of a folder see them, joined into one piece.

A block's parts are compressed alone, so the piece reuses the tail's bytes and nothing is compressed twice. That replaced the
thread that compressed ahead. Replicas write a tail too: their batches may be on machines that did not survive.

The first draft put the tail off during a burst, as pieces are. A burst was ended only by the next block, so a venue that died in
one never wrote anything. A burst now also ends by the clock, and holds the tail for 0.75 s at most.

A clean stop now leaves a piece beyond the snapshot. At first the next run wrote those blocks again in a longer piece, and removed
the short one unread, even if a later release had written it. A run now ends where the archived blocks do.

What the tail costs a burst's slowest cancels has not been measured.

## Transfers

A download of 59.6 MB at 7.9 Mbit/s began again for ever, since its file was pruned after two intervals. Keeping the file was not
enough. Each of these also started a transfer over:

| cause | now |
|---|---|
| The source removed the file | It holds the file open. A lock tells the remover not to cut it down, which also serves uploads, `backup` and `verify` |
| A chunk of 256 KiB had 0.4 s, and 8 MiB were asked of each peer that was then left | The window is what has come in one patience, and a chunk an eighth of that, from 1 KiB |
| One silence, or one dropped link | It waits as long again as it has taken, and goes on from its offset |
| A new round of repairs, or a rest of the borrower's own | Neither touches the transfer |
| The HTTP library's 60 s of silence ran from the start of an upload (by reading its source) | Uploads have their own limit, which doubles whenever it runs out |
| The logs no longer led on from the snapshot | The replica runs the lender's archived blocks, as a follower does |

For the first, a list of files whose removal is put off would have needed care in each place that removes one, and would not
have helped another process. For the last, pinning the logs would let one slow replica fill seven disks. In 300 seeds the
simulator took that path 19 times: 12 reached the present, and 7 went back to a snapshot.

I expected a follower to starve on blocks that each take longer than its patience, and wrote a test for it. It passed on
the old code, since the wait backs off, so nothing was changed there.

## The thresholds

- Trading comes first. It waits for the archive only once 256 MiB are queued or 1 GiB of input is unwritten, or
  sooner for [a disk that hangs](bugs/disks/hung-writes-went-unseen.md). Records,
  fates and the index are made at any load, at low priority. A node that falls 512 MiB behind with them leaves some out,
  and gets those back once it keeps up.
- A gap never gives a wrong answer. The gateway asks other replicas, and otherwise says `unavailable`, or `too_old` if
  three peers lack it too.
- A transfer from a peer finishes on any link of over 3 kbit/s, even one that keeps dropping.
- A block that runs again after a restart must have the hash that the node archived or served. If not, the node exits
  with 78 and the cause, and serves nothing of it. The last 0.1 s before a crash may escape that check.
