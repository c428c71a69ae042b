# Clients skip what they do not know

## The problem

A client of 0.1.0 to 0.3.0 hangs up at a tag that it does not know. So the gateway mapped every later variant to the nearest
one of 0.1.0, in 306 lines, for any connection that had not sent `Extend`. That served one release only: 0.3.0's SDKs send
`Extend`, and would have needed a second map. The maps also said false things, such as `Halted` for `Stopped` and a withdrawal
for a transfer, and broke the hash of a block's body.

Borsh has no lengths inside a frame. After one unknown tag, nothing more of a block or of an account's update can be found.

## Options

| option | why not |
|---|---|
| The client states its version, and the gateway maps or leaves out | It is the old map again, once for each release, and a block that is mapped loses its hash |
| A length before every record | Four more bytes on the path of every cancel, or a second form of a block. A removal with a new cause would be skipped whole |
| The gateway sends its layouts, and the client skips by them | Nothing to remember when adding a variant, but every client needs an interpreter, and a stored block cannot be read alone |
| Decoders that are always lenient | Nodes share the types. A replica or `verify` must refuse what it does not know |
| **Later variants carry their length** | Chosen. Today's bytes stay, and only a new variant pays four bytes |

None but the last was built.

## How it is read

Eight enums end with `Unknown = 255`. The derived decoder stops just after a tag that it does not know, so `types::later`
rewrites that byte as 255 and decodes again. The `Unknown` variant itself says whether a length follows, which is how a
`Rejection` stays one byte. This needs no second decoder, and a reply with nothing new in it takes the usual path.

`Action` has no `Unknown`, since a gateway would then have to refuse it by hand. The Rust SDK therefore skips the `Ran` of an
unknown action. Its fills, removals and balances have records of their own.

An unknown verdict may or may not be final, so it counts as a doubt, which the next copy or a look-up settles. An unknown effect
counts as an order that may rest, and never as a cancel that has worked.

JSON has its own lengths. Python failed only on the tags of effects, records, updates and actions, which it now takes out of a
reply that did not decode.

`the_protocol_has_grown_only_as_clients_can_follow` compares the manual's layouts with 0.3.0's, and fails on a new variant that
lacks its length, or is in an enum that must not grow.
