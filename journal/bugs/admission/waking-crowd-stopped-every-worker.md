# A crowd that woke at once stopped every worker

**Found by** the workload `cheat-wake`. On an idle machine release 0.4.0 passed it twice. The fixes since then made 195 messages late, with a stall of 275 ms.

**Cause.** A worker kept each busy holder's row in two hash tables for each class, and moved it from one to the other every 400 ms. For 45,000 holders each
table doubled to over 15 MB. That outran the worker's [reserve](../../page-faults.md), and all seven workers hear of the same holders, so all stood still together. A profile has
them in page faults for up to two fifths of a tenth of a second. Release 0.4.0 did that too, with gaps of 115 and 154 ms. Its rows were smaller, and the later fixes added to them.

**Fix.** Rows lie in pages of 128, and never move. The tables hold only their places.

The workload then passed three runs of four, one of them with 17% of the host stolen. The other had 11% stolen, and one late message.

**Cost.** One more step from a busy holder to its row. A period's end reads the places of the holders that have fallen silent.

**Tests.** `a_crowd_that_stays_has_one_place_for_each_row`, and the workload.
