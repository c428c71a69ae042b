# Retries that outrun their originals

## The problem

`retry-storm` sends each message again after 30 ms, to another region. On `global` a batch takes 35 to 110 ms
to get there, so the duplicate filter knew nothing and both copies were admitted. The first run had 939,858
duplicates in blocks and 843,303 wrongly throttled copies.

## Options

Only the last was built.

| option | against it |
|---|---|
| Admit both, and refund the share later | Blocks stay half duplicates, and seven copies would buy seven times the batch space |
| A flag by which a client marks a retry | A client that does not set it still makes the storm |
| Hold every key that is over 10 ms old | A client with a slow clock would have every cancel delayed by 100 ms |
| Hold it only until the next mark must go | By my estimate it catches half, which is still over capacity |
| **Hold old keys once duplicates have been seen, except for senders that waited in vain, and hold the mark with them** | One client can make blocks longer, by up to the one-way delay |

Learning each sender separately would cost one duplicate for each of 40,000 senders, which is over 2% of the
run. So the evidence is the worker's, and innocence is the sender's. At first one duplicate was evidence enough, so any
client could delay others' cancels. Now it takes duplicates from eight holders, and fewer hold back only their own keys.

## Result

On `global`, 20 s: 3,854 duplicates among 1.6 million entries, and nobody throttled. The longest gap between
blocks was 203 ms, against 130 in `calm`. In a 12 s run the makers' orders took 209 / 301 ms at p50 / p99.

## The checker

`cheat-reconnect` on `global` seemed to use 89% of the capacity. The checker left out copies whose replies were
lost with their connection, though look-ups showed that they had run, and it kept their quick refusals. It now
counts them, which also lets it see a reconnecting holder that gets too much.
