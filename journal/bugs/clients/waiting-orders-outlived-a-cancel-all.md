# Orders from before a cancel-all were placed after it, and others 35 s after the call

- **Found by:** two independent tests on real processes, by models that had not written the SDKs. A maker with cancel on disconnect lost its link, began
  five bids and then a cancel-all. The cancel-all succeeded, and the bids then rested and filled. In the other, `executeAll` placed five of eight bids when the link came back after 35 s.
- **Cause:** An order waited in `submit` for the switch, or for room in the window, and got its key and its time for retries only afterwards. That was meant to save
  the key's lifetime. But the key is what orders it against a cancel-all. `execute_all` began each order's wait when the one before had ended. All three SDKs did this, and a full window did it with no switch.
- **Fix:** The key and the time date from the call. `execute_all` reserves a run of keys, so it can still read its list lazily. The wait for the switch has moved behind
  `submit`, so the caller has the key and can cancel by it, and later messages pass.
- **A wrong first try:** It refused only a message that itself found the window full. An order behind cancels that had waited for 8 s then went out, with a `retry_for` of 100 ms.
  Now a list's orders are refused once any of the list has waited and the time is up. A list that never waits is sent even with a `retry_for` of 0.
- **Cost:** A list of more orders than the venue takes in `retry_for` is now refused in part, where it used to trickle in. Cancels, revocations and the operator's actions still wait for
  as long as it takes. After 5 s they get a new key, so a cancel-all that late also takes orders that were sent meanwhile, as it always did.
- **Also:** Python's `execute_all` raised an error at a malformed message, and lost the fates of those before it. It now calls that one refused, as TypeScript did.
- **Test:** The shared scenarios in `waits.txt`. Eight failed before the fix.
