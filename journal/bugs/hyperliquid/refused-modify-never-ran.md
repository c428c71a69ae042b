# A modify that had ended its old order was told that it never ran

- **Who found it:** An independent test of the clients, by a model that had not written them.
- **How it showed:** While the clock awaited `set-clock`, a modify was refused and its old order ended. Sent again after `set-clock`, it got
  "This never ran, and never will". A client that had lost the first reply would take the old order for open.
- **Cause:** A refused modify [sends its cancel alone](bad-modify-left-old-order.md), under another key. The later copy looked only at
  its order's key, which was still free. Nearly full disks refuse in the same way.
- **Fix:** It looks at the cancel's key too, and says that the old order may have ended. The cancel stays: a client that is refused
  expects its old order to be gone.
- **Cost:** One look-up for each item of a modify that is over 10 s old.
- **Test:** `a_modify_that_has_ended_its_old_order_is_not_told_later_that_it_never_ran`.
