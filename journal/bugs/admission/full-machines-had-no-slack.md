# A venue that had found its capacity ran its machines with no slack, and gave healthy parts up as late

**Who found it.** The project's own workloads `sustained` and `overrun`, which offer more than 32 cores carry.

**How it showed.** `sustained` had about 4,400 `late`, nearly all by the client's count. Its capacity swung between 616,000
and 1,049,000. In `costly`, one backlog kept the capacity at a quarter to a half of the ceiling for the whole run.

**The causes, and their fixes.**

- With no backlog the figure rose by 28% in half a second, so the executors were always full, and a slower one never caught
  up. It now stays a tenth below their speed, and rises a twentieth as fast while they are busy.
- What the executors had run was taken for their speed, even when they were idle half of the time, so each short backlog
  lowered the figure. It is now divided by the time that they were busy.
- A figure was kept for as long as anybody was throttled, even by the ceiling. One that is little used is now given up.
- Offers beyond the ceiling were admitted at the ceiling for 250 ms and a seal. That patience is there so that nobody is
  throttled, so it no longer holds when throttling has just begun.
- A gateway allowed 3 ms for a block to reach its clients. On full machines it took up to 24 ms. It allows 25 ms while it
  is behind. In two runs of 10 s, 72 messages in a million were late at the client without this, and 3 with it.
- A seal gave a worker up when it trailed by 122 ms, as healthy ones do on full machines, and its messages were then late.
  The leader now waits 400 ms more while the machines are full, and workers do the same for gateways. The trace showed
  workers being given up before the change. One run without this rule, but with the others, had none late.

**What it cost.** A full venue admits about a tenth less. Blocks are about 10 ms longer for half a second after a gateway was
10 ms behind, and takes wait for them. On full machines, a lagging worker makes blocks last 200 ms for up to half a second.
The model's test of the finder asked for 95% of the executors' speed, and now asks for 88%.

**The tests.** The last four in `admission/tests/venue/capacity.rs`, `seals_wait_longer_for_a_trailing_worker`,
`a_worker_waits_for_a_trailing_gateway` and `a_gateway_that_has_been_behind`. Each was seen to fail with its rule taken
out. `workloads/saturated.toml` shows the whole.
