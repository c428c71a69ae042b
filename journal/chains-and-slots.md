# Chains of replaces, and slots

## The problem

100 quotes, each replaced every 100 ms without waiting and under throttling, became 737 live orders. A replace of a key that
had not arrived cancelled that key and went ahead. If the key had been refused, the order that it was to replace stayed.

## Options

| option | verdict |
|---|---|
| Each link names its chain's first order | Released clients don't send that |
| Hold the replace until the seal, in case its predecessor comes | Not built. It mends only reordering within one block, and the predecessor may itself be held |
| Reject a replace whose predecessor has not been seen | Kept. A chain that is reordered now ends with no order, where it used to end with its last |

Makers that don't wait need something better than a chain, so a mass quote sets a whole ladder and depends on no earlier
message. Its orders are named by keys with a creation time of 0. Those sort first in their stake's list, so the ladder is
found with no table of slots. A name for each slot would have been simpler still, but a cancelled name must never rest again.

## An owner's cancel by key

A plain cancel names no sender. Hashing orders by key alone would let many senders with one key fill a bucket of the index.
So the engine tries each of the owner's agents, only after the owner's own order was not found, and says `Ambiguous` beyond 256.

## Protection's window

A fill may count toward market-maker protection for a sixteenth longer than the window. The liquidation of one position that
trips it finishes first, as an order does.
