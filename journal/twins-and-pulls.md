# Twins and pulls use no share

Admission counted two things that a holder had not asked for: further copies of one key, and the pulls that the venue makes of
throttled mass quotes. Both got senders within their share throttled. In each table only the chosen option was built.

## Twins

A key that reaches three workers at once is passed by all three. At a capacity of 2,000, a holder at 90% of its floor so had 39% of
its copies throttled.

| option | verdict |
|---|---|
| Hold each copy until the other replicas' batches have come | Delays every cancel by the way between regions |
| Each worker judges by its own copies alone | Any flood that is spread over the replicas is replicated seven times over |
| Reports list their keys | Also covers refused copies. But release 0.4.0 could not read them, and they would grow with a flood |
| Give a twin's cost back to the bucket | Comes too late for a burst, and leaves the floor's counts and the demand too high |
| **Each worker takes the twins that it meets in a peer's batches off that peer's next report** | Chosen. It needs no new message, only that a report follows its batches |

Refused copies are in no batch, so they still count once at each worker. That alone would hold a flooder whose three workers pass the
same keys to a third of its share. So a worker's part of the rate is multiplied by how many workers lately passed each of its keys.

## Pulls

| option | verdict |
|---|---|
| Pulls get what cancels leave of their guarantee | Cancels are safe, but 45% of the capacity still goes to messages that nobody sent |
| A pull costs 1 in `make` | A flooder's pulls would use up its share, and it would never quote |
| A fifth class | Changes every stored sum of the ledger |
| Only a pull that finds quotes is passed | Neither a gateway nor a worker knows which will |
| **A pull is free, and workers bound their number** | Chosen. Once it is in a block, refusing it saves little, and leaves stale quotes |

The bound is the workers' leeway: 5 to 40% of the holder's share of `make`. At first it was split among the workers by where the holder's
mass quotes came in. A worker that was given only the pulls, as after a failover, then passed one a second. So each has the whole bound.
