# BBR went on overfilling a short buffer

- **Who found it:** The first real run of the rules for overloads.
- **How it showed:** Workers sent 15 to 20 Mbit/s into ports of 10, a fifth of all packets were lost, and quiet cancels' p99 was 3 s.
- **Cause:** BBR does not slow down for lost packets, and a buffer of 20 ms shows it little delay. A queue that stood for three seconds also passed for a longer route, so copies over UDP began.
- **Fix:** A connection with a queue that loses a sixth of its packets changes to Reno while the queue lasts, and its node sends no copies.
- **Test:** `a_link_with_a_queue_and_heavy_loss_has_plain_reno_until_the_queue_has_gone`.
- **Cost:** Such a connection yields to other traffic on its link. If its route has grown too, it stays on Reno for 20 s.
