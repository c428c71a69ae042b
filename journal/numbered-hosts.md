# Which node a line is, and whom to trust

**Problem.** `init` inferred both. It matched an edited list's lines to the venue's nodes by eight tests of likeness, with three more checks that refused
doubtful edits. It took a gateway on loopback for private. [Nine bugs](bugs/operating/README.md) came of that, and two were open: archives that moved together
swapped numbers, and the operator's key acted through a proxy in front of a loopback gateway.

**Identity.** Each line has a `number`. The question was what to do with the lists that have none.

| option | result |
|---|---|
| Refuse them all | The first run, and every script that makes a list, would break for nothing |
| Number by place at every run | That is the first of the nine bugs |
| Match equal lines in any order | Addresses that rotate within a region look like a reordering |
| **Accept one only for a new venue, or if it equals the venue line for line** | Chosen. `init` writes the numbers into the file. Otherwise it refuses, and prints the venue's lines |

The private gateways that `init` adds are written into the list too. When they were implicit, one could inherit the number and the address of a line that had
just been made public. A gateway's number keeps its kind and is never used again, because a replica with an old file admits newer certificates and trusts by number.

**Trust.** Only `private = true` makes a gateway private. A released cluster file must keep its meaning, so it has to be told from a new one.

| option | result |
|---|---|
| `version = 2`, or a new key | 0.3.0's Rust SDK and command line refuse both, and they read the venue's own `cluster.toml`. This is what undid the fix once before |
| Tell by the file's shape | Another guess: 0.3.0 wrote files in which some gateways say and some do not |
| Never infer, even for old files | Locks the operator out of an upgraded venue on loopback |
| **A minor version in a comment, and `private` on every gateway** | Chosen. Old readers pass over the comment and agree on every gateway. So does a tool that drops comments |

A file without the comment is read by the old rule, in `released.rs`, and the next save spells it out. What is left: if a tool drops the comment *and* a person
deletes a gateway's `private` line, in a venue that is all on loopback, the old rule applies to that gateway. Programs of 0.1.0 can no longer read a new file.

**Tests.** `crates/formats/config/tests/numbers.rs` and `released.rs`.

## A running node

It follows no cluster file that moves a gateway or follower to another `number`. While it cannot use a new file it logs an error
and keeps the old one, and an alert fires. Of two processes with one certificate, the younger exits.
