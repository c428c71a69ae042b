# A failed cancel let a chain's unsent links go

- **Found by:** writing the fault scenarios that the three SDKs share. All three had it.
- **How it showed:** In scripts only. A chain of three had its first link in flight, and was cancelled twice. When the first cancel expired, the
  middle link was sent, though the second cancel had left it out as unsent. It could replace the first order and rest, while that cancel
  reported success. With one failed cancel, the links all went at once, the newest first, and so overtook the orders that they replace.
- **Cause:** A link had one flag for "held by a cancel". The end of the cancel that set it freed the link, whatever that cancel's fate.
- **Fix:** A link counts the cancels that hold it. One that ran frees it at once. After any other it waits for the remaining cancels, and then
  for its predecessor, as it did before.
- **Cost:** None on the path of a cancel that runs.
- **Test:** The scenarios "a link waits for every cancel that has left it out, though one of them fails" and "a chain whose cancel did not
  run goes on one step at a time". Both were seen to fail in Python. Rust and TypeScript were seen to send the newest link first.
