# Changing the number of workers

The number was part of the venue's id, of every cut and of every vertex, and `init` refused to change it.

| option | verdict |
|---|---|
| Change it while trading, in an anchor | Not built. Holders would move between workers with keys and deficits in flight, and every rule about receipts would span two sizes of cut |
| Change it in a restore | Chosen. A restore already begins an epoch from an archive with empty logs, and nodes link only within an epoch |

The engine's state never depended on the number. So only the epoch's parent anchor needs a cut of the new size, which the
primary's chain, a loaded snapshot and `verify` each derive in the same way. The venue's id keeps the first number.

The price is a stop of trading. A backup with logs is refused, since other workers cannot run them.
