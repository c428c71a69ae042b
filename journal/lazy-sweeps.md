# Sweeps that kill at once and clear later

Rules 4 mark stakes dead after all, since a cut cannot free margin: see
[the bug](bugs/engine/sweeps-cleared-at-once.md).

## The problem

A sweep removed every order in its own block: 29 ms for 100,000, behind which all cancels waited.
[bounded-sweeps.md](bounded-sweeps.md) has the limits and the pacing that answered it then.

## Options

Only the last was built.

| how to tell a dead order | verdict |
|---|---|
| By key, as a cancel-all's fence does | Keys come from clients' clocks. A clock 100 ms fast made a cancel-all miss orders that were already answered |
| By key or by stamp, sparing an order only if both are later | Still wrong when a client's and a worker's clocks are both wrong, and a missed cancel is a matter of safety |
| Mark each stake dead | A maker of the workloads has about two orders in a stake, so it saves half |
| A generation in each order | An order's row has no room |
| A cut through the priorities: how many orders each open tick had | Kept. It adds nothing to an order, and one test of an empty map to a cancel |

So a cancel-all removes all that rests, whatever its key. The price is that a quote which overtakes it goes too.

Whatever meets a dead order clears it: a take, a post-only order that would cross, a failed check of margin. A seeded test
runs one venue that sweeps beside one that cancels each order by name, and compares every outcome, fill and view.

## What is not constant

The outcome counts the orders. That is one number for a sender or an account, but for a narrower scope it reads each stake.
Two large sweeps of different scopes that share orders could not both be counted without reading them, so the second
removes its own at once.

## Corner cases

- The public book counts a dead order until its record, or until another order reaches its place, so it is never crossed.
- An order that two sweeps cover has the cause of the first.
- If thousands of dead-man switches or grants fall due together, their orders all end in that block, but holders take turns
  over several blocks to get their records. Meanwhile only the public book and the pages of past orders still show them.
- A block removes up to 4,096 expired orders.
