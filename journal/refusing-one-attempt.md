# The engine refuses one attempt

## The problem

A refusal after ordering must reach one copy and no other. A notice by key could refuse a retry that then runs.

## Naming the attempt

| option | verdict |
|---|---|
| By batch and place, through the worker that made it | A worker whose executor is down would never hear |
| A random number of 16 bits | A refusal that comes again matches a retry once in 65,536 times |
| Flags in the top bits of the gateway's number | Released venues may use all 16 |
| **A tag after the key, with three flags, the wait and a serial number of 32 bits** | Six bytes. Older batches read as before |

A copy is refused once each of its attempts is declined or refused. Workers drop the key from their filters, and tell gateways
if they had turned a retry away for it. A worker with no executor hears from its peers.

## What the simulator found

The engine refused one attempt in four, in a third of 600 seeds. No safety promise broke. `late` did, in three ways:

- A copy whose first attempt was refused rode on its trial, at a worker that was on trial for being slow. A trial is now an
  attempt that is always refused. That also gives the spare's wait by name, where two reports had been told apart by guess.
- A copy in doubt was sent a third time after both its attempts were refused. It now remembers the one that it abandoned.
- A retry that waits behind a copy which is then refused needs two commits. That is still open, and shows only on slow links.
