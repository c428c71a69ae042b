# Cancels ahead of an unconfirmed clock

## The problem

After an outage of over 5 minutes the venue's clock stays behind until `set-clock`, and only cancels and exits run.
Hyperliquid's clients sign their wall clock as the nonce, which is the key's time. So all of their cancels came from the
future, and were refused.

## Options

| option | verdict |
|---|---|
| Run it under a stand-in key at the venue's time, and look for earlier stand-ins | Built, and [taken out](bugs/hyperliquid/stand-ins-lost-order-and-fate.md). Seven look-ups for each cancel still let one run twice, or out of order |
| Move every key back by the outage | Gateways would have to agree on its length, for ever after, and their wall clocks may be what is wrong |
| A message that wraps the true key, and a table of those in the engine | A second table of keys, which every look-up would have to ask |
| **Let the key run early** | Chosen. The engine already kept a key from the future until its time, to remember that it had rejected it |

I had believed that the history could not find such a key. It files keys by their own time, so it does.

## Bounds

- It holds only for a link's cancels and switch, and only while the clock is unconfirmed. A cancel-all from the future
  would stop all of its sender's orders until then.
- A gateway lets in no key that is ahead of its own wall clock. If that is wrong too, and the clock is confirmed short of
  the key, the key stops no order and overtakes no switch.
- Every 32 ms of keys' times is a table of 32 KB. On a small venue, 16,384 of them took an executor from 177 to 709 MB,
  and a cancel from 34 to 39 ms. It then restarted, leapt, and still gave the first outcomes. Fresh keys can add 1 MB
  for each second of the wait, for at most as long as the outage lasted. Smaller tables would slow every message.
- So each gateway lets a holder send about 8,000 requests early, or 260,000 items, and refuses more until the clock is
  confirmed. Of requests that are over 10 s old by its wall clock, it takes 256.

`expiresAfter` goes by the venue's clock, as it always does, so meanwhile it ends nothing.
