# Freezing 0.5.0's engine, and opening rules 6

**The problem.** The live engine ran rules 4 and 5, which differed by 71 switches at 94 places. Any rewrite for speed would have had to keep both, and
nothing said what rules 5's exact blocks were but the code that was to be rewritten.

## One copy, which never serves

`crates/rules/v5` is 0.5.0's engine without its lean path, threads, copying ahead and tests. It replays rules 4, and is the reference for rules 5.

| question | chosen | why not the other |
|---|---|---|
| Where does the state pass to the live engine? | After the copy has sealed one block of rules 5, by its snapshot | At the last block of rules 4, the live engine would have to keep what `adopt` mends: eased tiers, and overdue expiries |
| Which engine reads a snapshot of version 6? | The copy reads the first three sections, and looks for `later_rules`. The bytes are then read again | Trying one engine and then the other needs the whole snapshot in memory, or a second read of the file |
| Who holds the state before block 1? | The live engine, with no rules set, so its hash is still that of rules 4 | A new venue would begin in an engine that serves nobody and does not know rules 6 |
| How does a test get the copy with small limits? | A second crate with the same source, and a feature that only it has | Cargo unifies features, so a test build of the workspace would give the real program the small limits |
| How do rules change while the venue trades? | In place | Copying the state ahead was about 600 lines that no release had used |

The recordings of 0.4.0 now also test the hand-over. At six points of each, the state goes to `AnyEngine`, and the live engine must then make the
same headers and retire the same keys as the copy, for the rest of the recording. That covers the rows that only rules 4 write.

**What was lost.** Four tests showed that the searches find real mistakes, by running them under rules 4. The searches drive the live engine, so
those tests went with the switches. The planted records of `money/search/plants.rs` remain.

## A switch for each client

| option | verdict |
|---|---|
| A new action with the client's number | Chosen. It is plain to read, and the plain message keeps its meaning |
| The number in the spare bits of a plain renewal's key | It needs no new action, and works through old gateways. But a random key would now and then look like one, and a marker long enough to prevent that leaves 16 bits for the number |
| Remove only the dead client's orders | Orders do not say which client sent them. So the living client's go too, once |

A plain message that disarms ends every switch of the sender, since 0.5.0 promises that nothing fires afterwards. It also frees an operator from a
crashed client's day-long switch. Client 0 names the plain switch, so a client can leave it at `finalize` without disarming the others.

**A wrong guess.** Gateways were told which rules are *required*, which happens some blocks before they take effect. A new action in that gap would have
reached an engine of rules 5, for which it ends the batch, and other senders' entries would have been dropped. Gateways now hear of the rules in effect.

## What rules 4 left

| option | verdict |
|---|---|
| Spare every reduce-only order that rests at `finalize` | No stop is lost, but switches would then miss plain orders in every venue, though most never ran rules 4. The state does not say when rules 5 began |
| Take an order whose priority is later than its key's deadline for a stop | It is never wrong, but misses a stop that fired within seconds of being placed |
| Refuse a payment with the account and amount of an old one | It would refuse a customer's monthly deposit for ever |
| Try every place for an unseen character | Half a million hashes for one character in a long reference, and it misses two |
| The operator reads the old blocks, and tells the engine | Chosen. The engine checks a reference against the hash that it has, so that message can do no harm |

`recall` asks for the orders of every account that has a position. A query that listed only the candidates would be quicker in a very large venue,
but would stay in the protocol for ever, for a command that runs once.
