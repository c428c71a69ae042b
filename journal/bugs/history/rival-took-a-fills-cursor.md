# A second restore with the same epoch took the first one's cursors

- **Found by:** an independent test of the store and the operator's tools, by a model that had not written them.
- **How it showed:** A page after an undone fill passed over 84 fills of the new history.
- **Cause:** The operator put back old copies of the cluster file and the backup, and gave a wrong `--after-epoch`. Nothing else remembered the first
  restore, so the second chose its epoch again. Only the cursor's height was compared, and both histories have that height.
- **Fix:** There were two. After a restore or forced start, a cursor must name a row of that account or market, or an end of its block. The test
  still failed, since a steady trader has a row at the same place in both. So the operator's folder now notes each epoch that it chooses, outside the
  cluster file, and never chooses one twice.
- **Cost:** In later epochs a page with a cursor looks up one row, and a page of orders or transfers reads that block. One empty file.
- **Tests:** `a_cursor_at_which_this_history_has_no_such_row_is_a_rivals` and
  `the_operators_folder_chooses_no_epoch_twice_though_it_is_given_old_copies_and_a_wrong_word`. What is left is
  `known_issue_a_fills_cursor_is_taken_by_a_rival_that_has_given_the_same_one`.

## What is left

Two histories still share an epoch after two forced starts by different survivors, or after a restore from another copy of the operator's folder with a
wrong `--after-epoch` and no store. Neither can know of the other. Release 0.4.0's manual fixes every part of a fill's cursor:

1. A restore goes to the next multiple of 10, and a forced start adds 1. Block numbers run on (`recovery.md`).
2. The place is how many records come before the fill in its block (`protocol.md`).
3. The text is `HEIGHT-PLACE`, the same for ever, and is the trade id (`past.md`).

So two such histories that are sent the same orders give out the same cursor. A reader of each then sends the second the same bytes. One must get a page,
and the other `epoch_ended`. That shows only that no fix keeps all three. A cursor can say whose it is if a format changes:

| option | what it breaks |
|---|---|
| Start each block's places at a number drawn from its history | 2. It needs no new message, and would protect released clients. But 0.4.0's own `trace` reads a fill as record number `place` of its block, and would call each take a liquidation |
| Add the history's tag to the text | 3. The binary protocol has no room for it, so one fill would have two ids, and released binary clients would gain nothing |
| Draw the epoch by chance | 1. Heights have room for 9,000 epochs in all, so it only makes the case rarer |
| A second, longer cursor beside the first | Nothing. It would protect only programs that take it up, such as new SDKs |

The last three were judged by reading.

## The first option was built, and not kept

In `../../places-drawn-from-the-history.patch`, the places of a block of a later epoch start at 24 bits of its parent's hash. The rival then refuses the cursor, and the known issue's test passes. Of 64 other tests of
the executor's past and epochs, one fails, which makes a cursor by hand. It was thrown away all the same:

- **It gives a wrong answer in a far commoner case.** The protocol of 0.6.0 says that a place counts the block's records. After any restore or forced start, a program that relies on that would read the wrong record
  with no error, as 0.6.0's own `trace` does.
- **As built, it changes cursors that were promised for ever.** To spare old blocks, each block must say that it counts so, which takes a new record. The first block of an epoch is partly written before its epoch is known.
- **It mends only pages.** A feed resumes from a bare height, which a rival takes just the same.

The bug takes an old copy of the operator's folder, a false `--after-epoch`, and no store. It also takes a new or wiped gateway, since one that has been in the first history never enters another with the same epoch.
**It stays open.** A whole fix names the history in every request that resumes, which is a new protocol for all three SDKs, and protects no released program.
