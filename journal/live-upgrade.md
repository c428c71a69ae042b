# Upgrading while the venue trades

## The problem

Up to 0.3.0 every upgrade was a stop, and going back lost all that had happened since. The first new leader changed the
rules at once, which would stop every old replica, so releases refused to link. We wanted no gap between blocks of over
250 ms, with a million resting orders, and a way back until the operator gives it up.

Only the *old* release's half of that has to be right now, since it cannot be changed later. To prove it, the same code can
play the next release (`types/release.rs`). Its rules 5 trade like rules 4 and hash otherwise, and its protocol 10 has a longer
greeting. So no test has met a message, file or row whose layout has really changed.

A Cargo feature would have kept the stand-in out of a user's build too. But `cargo test --release` would then leave a binary
that has it in `target/release`. So a node needs debug assertions and a variable, and the simulator a call that no node makes.

## How `finalize` reaches the leader

| option | verdict |
|---|---|
| An operation of the operator's | The engine cannot know what replicas run, so a refusal would come after a block said "done". Older readers of blocks fail on it |
| A key in the cluster file, as for shards | A refused goal stays in the file, and fires when nobody expects it |
| A bare admin endpoint | A gateway's certificate, which may be stolen, opens those |
| **An admin endpoint that needs the authority's signature** | Chosen. The leader answers at once, with its cause. The operator's key can be replaced, and only engines know the new one |

The leader announces the rules in an anchor, and a later anchor has them. An old release stops at whichever it meets first:
a mark in its folder, such an anchor in its log or from a peer, such a snapshot, or a replica whose greeting has given up its
protocol. The leader judges replicas. Only the command judges gateways and followers, which hold no vote.

## Moving the state

These are from `cargo bench -p tidewater-engine -- upgrade`, with 1,044,658 orders and 60,000 accounts. Each ran once, in the dev
profile on a busy machine.

| option | the engine's pause |
|---|---|
| Convert at the seal | 887 ms |
| Copy the rows ahead, and derive all else at the seal | 573 and 678 ms. On a venue, 540 to 850 |
| **Also build the books ahead** | 67 ms |

We had guessed that the rows were the cost, and built the second option first, since it needs to know nothing about any table.
But 519 of its 573 ms went on putting orders on their levels and stakes. So the copy rests and removes orders as they come,
against empty accounts that count only the lots. At the switch the true accounts adopt those positions. Orders that a pending sweep
may have killed are taken back, and go the way of a restore.

Running old blocks in the new engine would have kept everything up for free. That works for the stand-in, and for no release whose
rules differ.

While rows were watched, a message cost 3.8 times as much. A bitmap and a list in place of a tree, with writes in place once no
snapshot has the page, made that 2.3. The two were not timed apart. Listing a block's rows takes another 1.1 ms.

Only one round of the copy is under way at a time, so nothing queues. A copy checks the state hash after each round. We take no
snapshot at the switch: all seven would write at the worst moment, to spare a restart one conversion.

## On a venue

`scripts/time-upgrade` finalizes in the middle of `calm`, at 80,000 messages a second with 1.07 million orders, in the dev profile.

| run | longest gap | `finalize` took | promises |
|---|---|---|---|
| 1 | 97 ms | 4.2 s | All held. The leader changed once, for a cause that we did not look for |
| 2 | 129 ms | 2.9 s | All held |
| 3 | 100 ms | 3.9 s | All held |

## What is left

Rules 5 [take over in place](bugs/upgrade/pause-grew-with-accounts.md), so the first two hold only for later rules that need a copy.

1. The pause still grows with accounts, positions and grants, which took 54 ms. At 600,000 accounts and 2.7 million orders the switch took 444 ms, in one run of that benchmark. Those
   tables must then be kept up ahead too.
2. For the seconds of the copy an executor carries under half of its usual peak, and nothing keeps `finalize` from a busy hour.
3. No timed run has both the roll and the switch. The roll is that of `rolling-restart.toml`.
4. No run has changed a layout. Every row already crosses as bytes, and all but the last block's cross on another thread, where a block's take 1.9 ms.
   So converting rows one by one should add little to the pause. A table that must be derived from others at the switch adds its whole time.

## Relays

At first only replicas shut an old release out, so a relay below another went on running it. The simulator's story found that, and was wrongly changed to
draw only root relays. It now takes every relay back after `finalize`, and before the fix all six of its seeds with relays failed.

| option | verdict |
|---|---|
| Stop at a record that cannot be read | It was there, and stays. But later rules may change what a record means and not its layout |
| A message of its own, as workers get | Each sender must remember which links it has told |
| **Each report of a block names the rules that are required** | Chosen. A relay then shuts old releases out as a replica does, and passes the word on |

An old relay stops only at the word of a relay that it has dialled, so the key of one at the bottom cannot stop those above it.

## What the next release must do

- Freeze this engine with its `Watch`, and let it serve. Today `AnyEngine::live` gives only the live engine, and frozen ones answer
  nobody. Convert the rows in `Successor`.
- Leave `Rules::CURRENT` at the rules that it takes over from. Let a new venue begin under the newest (`Sequencer::of_rules`).
- Encode each message for its link's version, and write only the old files until `Command::Require`. Have gateways refuse new
  actions until they have seen a block of the new rules, and decode old batches after it.
- Name any new file format in new rules, even if trading is the same, so that `finalize` guards it.
