# A lasting delay on a gateway's links gives its holders extra share for up to 10 s

**Found by** an independent test of admission, by a model that had not written it. With 300 ms added, one of five equal
holders got 280 cancels a second, where 200 was fair.

**Cause.** `Transit` calls a delay a wait until the quicker messages have aged out. `count_against_floor` lets that wait off
again in every slow epoch, though the copies arrive evenly.

**Still open.** The wait should be let off only once. But the copies do bunch when the delay ends, and those within their
share must not be throttled then.

**Test.** `known_issue_a_lasting_delay_buys_no_share`.
