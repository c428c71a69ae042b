# Tests raced each other, the venue and the hour

- **Found by:** a reading of the tests and their history, by a model that had not written them.
- **How it showed:** Some had failed on a loaded machine. The rest were reasoned.
- **Cause:** Addresses came from process ids, and a venue's ports were free to others while it was down. Fates, archives, ports and metrics
  were read once, just after another signal. Funding could fall between two readings. A benchmark's start was named before its logins.
  8,192 handshakes had to end within 30 s. A take of the benchmark's set-up could meet a reopening.
- **Fix:** Tests claim a subnet, wait for the very condition that they assert, and read an account and its records at one height or keep clear
  of the hour. Steps say that they are ready. The API's places are tested with 64. The set-up ends a reopening, says so, and gives up after ten.
- **Cost:** A test that would begin in an hour's last minute waits for its end.
- **Test:** Those tests.
