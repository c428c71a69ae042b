# Each HTTP connection or WebSocket could hold a deep book

**Found by** an independent test of the feeds, by a model that had not written them.

**How it showed.** 400 connections each asked for a book of 40,000 levels over HTTP, and did not read. They held 690 MiB, and a
gateway takes 8,192.

**Cause.** Nothing counted a reply once its writing had begun. A WebSocket's task also took 128 replies at a time out of the
queue that is counted. By reading, both libraries copied each reply into a buffer that never shrinks, so a client that did read
held as much.

**Fix.** The stream under both libraries counts each write that it cannot finish. Beyond 256 MiB in all, the connection with the
oldest is closed. Closing the largest, or visitors first, would have let a crowd keep honest readers of deep books out. Replies
leave the queue one at a time, and bypass those buffers.

**Cost.** A lock for each write that blocks. A client that is closed this way gets no goodbye.

**Test.** `replies_that_are_half_written_have_a_limit_in_all_and_the_oldest_gives_way`.
