# A slow link was taken for a failed peer, and got more traffic

**Found by** a review that ran the signal burst with 1% of packets lost and Reno.

**How it showed.** A burst of 25 MB caused 800 MB of traffic, cancels' p99 was 14 s, and keys expired.

**Cause.** Workers fetched, executors changed source and gateways resent, each by a timer, while the first copy was still queued.

**Fix.** [One rule](../../slow-links.md), by what each connection holds and delivers.

**Tests.** `slow_links` in the worker's and the gateway's tests, and the simulator's `narrow` stories.
