# Cancels within their share were throttled after a short cut or loss of quorum

**Who found it.** An independent test of the core, by a model that had not written it.

**How it showed.** One holder flooded cancels, and another sent 300 a second under a floor of 450. The second one's
gateway was cut off for 0.7 s, and 63 of its cancels got `Throttled`. A pause of the workers did the same to fewer.

**Cause.** There were four. Time on a stalled link, or unread in a worker's socket, was not counted as waiting, so the
copies looked like one burst. A backlog's allowance went by each copy's own wait, which is least for the last ones. A
copy that the gateway gave to a spare too was counted at both. And a wait raised only the floor, so a holder between
its floor and its share, or in a half-idle venue, got nothing for it.

**Fix.** A gateway's messages carry its time, and a worker compares each with the quickest lately. The longest wait
sets the allowance. A repeat is not counted against a holder that is within its share, for up to one share of repeats.
Copies that waited may use what their holder and the venue left unused in that time.

**Cost.** 8 bytes for each message from a gateway to a worker, 1 for each copy, and one message a second to each spare
worker. A stall is followed by a larger burst of admitted work.

**Tests.** In admission, `a_stall_inside_the_venue_throttles_nobody_who_is_within_a_share`,
`a_gateways_repeats_use_no_share_and_buy_a_flooder_none` and `a_backlog_shows_each_wait_and_a_lasting_delay_none`. In
the gateway, `a_spare_is_told_the_time_beforehand_and_that_its_copy_is_a_repeat`.
