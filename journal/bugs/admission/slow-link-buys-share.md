# A lasting delay on a gateway's links gives its holders extra share for up to 10 s

**Found by** an independent test of admission, by a model that had not written it. With 300 ms added, one of five equal
holders got 280 cancels a second, where 200 was fair.

**Cause.** `Transit` calls a delay a wait until the quicker messages have aged out. `count_against_floor` lets that wait off
again in every slow epoch, though the copies arrive evenly.

**Fix.** What was let off is remembered. Copies bunch only after a gap, so the time that a holder leaves its floor unused
pays that back. So does a slow epoch within the floor, since the holder may then be within its share when the delay
ends. The holder above now gets 1.01 times what the others do.

**Cost.** None measured. While the delay is new, a holder that keeps to its floor for 0.4 s is let off once more.

**Tests.** `lasting_delay.rs`. Its first two tests were seen to fail without the fix. The second and third guard holders
within their share, as a delay ends and through repeated stalls.
