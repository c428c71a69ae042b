# Cancelling a chain of replaces

## The problem

The SDKs send a chain of replaces one step at a time. So the venue may never have heard of the link that a cancel names, while an
earlier order rests. Release 0.5.0 sent one cancel for each such order, and folded their fates in the client. Only that client knew
which keys belonged together. Another client of the same key, or the same program after a crash, looked the caller's key up and was
told that it had run while the earlier order rested. A scripted test showed it.

## Options

They were compared by what they promise. None was timed.

| option | verdict |
|---|---|
| Cancel the earlier orders first, and send the caller's key last | The key's fate is then true, and its action is unchanged. But a link that is on its way stays live for one more commit, and a refusal no longer means that nothing happened |
| One `CancelMany` under the caller's key, with `Swept` for an outcome | Atomic and the least code. But the manual of 0.5.0 says that `Cancel` gives `Cancelled`, and cancelling a replace in flight is common |
| **The same, with the outcome translated back** | Chosen |
| A new message that names a chain | It would need all of the above until `finalize` anyway |

## What the simple fix missed

I expected to delete a file in each SDK and add ten lines. The pursuit of failed parts, and the fates that a client kept for them, did
go. But four cases needed code, and the new file is longer than the old.

- **The size that was left.** `Swept` has only a count. A link that never ran gives size 0, and one that was placed in the cancel's own
  block gives what rested, since cancels run before takes. One that was placed in an earlier block may have traded, so its fills are read.
  That delays the answer by a block, and never the cancel. For a stop or a reduce-only order the SDK cannot tell, and says `Swept`.
- **A resend after a crash** gets `KeyReused`, since the new process knows no chain. To believe any `Swept` under that key would be wrong: the key
  of a cancel-all would then report a resting order as cancelled. A trader cannot read which names a key had. So the cancel is repeated
  under a new key, and the first outcome stands only if that finds nothing. The price is that a key which is misused in this way cancels
  its order, where it used to fail.
- **An owner may replace its agent's order** by key alone, but `CancelMany` needs the sender. If the sweep removed nothing, a plain cancel
  of the chain's first order follows. In this one case another client can still see the key as run a commit too early.
- **Over 200 names.** The others go first, under keys of their own.

## The venue answers for the chain

The translation was wrong twice: [two clients got different answers](bugs/clients/chains-cancel-had-two-fates.md), and [a count hid an agent's order](bugs/clients/cancel-many-left-an-agents-order.md).
Rules 7 replace it. These options were compared by what they promise, too.

| option | verdict |
|---|---|
| Plain cancels of the earlier orders, and the caller's key last | One answer under any rules. But a replace in flight, which is the common case, would be cancelled one commit later |
| A new action that the SDKs send | They would have to know the rules first. A gateway of 0.6.0 closes a binary connection on an action that it does not know |
| A `CancelMany` with a divider, which the engine reads | No client needs the rules. But its fingerprint must be that of the caller's action, and a fingerprint that depends on the rules reaches the gateway, the archive and the checker |
| **The same, which the gateway turns into a new action once the rules allow** | Chosen. Old gateways and engines pass over the divider, and a fingerprint is still a function of the action alone |

`CancelChains` has the outcome and the fingerprint of what the caller asked for. So any client's plain retry gets the first outcome, with no help from an SDK. It names the link's sender, so a supervisor's is not `Ambiguous`.

The shared fingerprint has a price that I first missed. Another client's plain copy can run first, and the chain's cancel is then a duplicate that has ended nothing earlier. So a client that
knows of earlier orders repeats the cancel under a new key unless its own copy ran.

The SDKs no longer translate under any rules. Before `finalize` a `Cancel` of a chain is told `Swept`, which the manual has always allowed. The repeat after `KeyReused`, and the plain cancel of a
root, stay for such venues.

## What no client can mend

If a program dies before its cancel has left, the next one does not know the chain. It must cancel by label, or all.
