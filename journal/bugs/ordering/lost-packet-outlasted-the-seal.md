# A lost packet outlasted a seal's patience

- **Found by:** runs on separate machines with packet loss.
- **How it showed:** A few hundred messages were late in each run. Those runs have not been repeated.
- **Cause:** By default Linux sends a lost packet with none behind it again after 200 ms or more, and a seal waits 80 ms for a
  silent worker.
- **Fix:** Links between nodes ask for 30 ms, and delay an ACK by 20 ms at most. On a bare socket on loopback with 5% of packets
  dropped, and a message every 25 ms, 75 of 1,000 took over 100 ms before, and none after. With one every 2 ms it was 3,411 and 39
  of 12,500.
- **Cost:** A packet may be sent twice when a link slows suddenly, or its peer runs 0.4.0. Kernels before 6.15 behave as before.
- **Tests:** `a_lost_packet_is_sent_again_sooner_than_a_seal_gives_up_wherever_the_kernel_allows`.
