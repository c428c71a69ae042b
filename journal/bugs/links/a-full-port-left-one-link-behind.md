# After a burst on a full port, one link's executors fell behind

- **Who found it:** The simulator, in half of the seeds of a burst at 100 Mbit/s.
- **How it showed:** Quiet cancels' p99 was 85 to 194 ms just after the burst, where it was 40 in it.
- **Cause:** A link whose window had shrunk was left behind, since fewer than four were full. Its replica lacked batches that had been committed.
- **Fix:** While its port is full, a worker waits for every link that moves, unless that replica is catching up.
- **Test:** `a_burst_overfills_no_port_of_100_mbit_though_tcp_would_let_it`, which failed in two seeds of four.
- **Cost:** A slow replica can hold a worker with a full port back for about 200 ms at a time.
