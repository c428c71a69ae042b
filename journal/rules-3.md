# Changing the rules of a released engine

Release 0.4.0 [undid this choice](frozen-rules.md).

## The problem

Many fixes change what a block does, and the blocks of commit 4d97630 must still replay to the hashes that clients were
given: at a restart, on a wiped replica and in `verify`.

## One engine or two

| option | verdict |
|---|---|
| A frozen copy, as for 0.1.0 | Ten thousand lines twice, for changes that touch a few hundred |
| **One engine that knows its rules** | Chosen. Old behaviour stays behind `rules < V3`, and new state is hashed and stored only under rules 3 |

The risk is a change that reaches the old rules by mistake. So the released engine was made to record every call in its
own test suite: 149,071 blocks, all of which replay to their hashes. Recordings of 14,473 are kept as a test, and the
end of each is also taken into rules 3 beside a twin that was restored from a snapshot.

## Where the old rules end

As for 0.1.0, the first anchor after the cold start seals the open block under the old rules, at the time of the stop.
Its takes wait for the next block, which sees the outage, since the cancels that were on their way are lost.

`verify` works each anchor out again from its DAG. That sealing anchor names rules 2, as does any term's first anchor in
an older archive, so the anchor cannot say which it is. The stored sequencer does: its flag for "has ended the old
rules" became one of four values, in the same byte.

A genesis is always under rules 2, so it has one hash whichever build makes it again. Every new venue therefore passes
through the switch at its first anchor, and so does every test.

## Tests

`tests/upgrade/rules_2.rs` starts on folders that 4d97630's binary wrote: stopped, killed under load, and crashed for
good by a take that had lost its key. It checks every outcome that was given, and runs `verify` across the change.
