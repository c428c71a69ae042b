# On shared hosts, an idle link's delay counted as none

- **Who found it:** The simulator's story `hosts_that_others_share_hold_no_burst_back`, after the fix for [longer routes](longer-route-held-a-burst.md).
- **How it showed:** One worker kept to 14 packets a round trip for a second, and 3,878 makers' cancels were late.
- **Cause:** A link's usual delay was the urgent connection's, less the wait for an acknowledgement. On an idle link that wait is taken to be 20 ms, so a delay of 9 ms counted as 0.3.
- **Fix:** Where both connections are idle, a delay that both show counts, less 2 ms.
- **Test:** That story, which failed before.
- **Doubt:** Two wider forms of the fix also mended it, but broke up to three stories of floods at 100 Mbit/s, whose figures swing with very small changes. The narrowest was kept for that reason. It has not been tried on real processes.
