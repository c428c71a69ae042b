# A sound gateway called a cancel unavailable as it was about to send it again

- **Who found it:** The simulator, with every link 300 ms slower and half of all attempts refused.
- **How it showed:** One `wrongly_throttled`, after 1.7 s.
- **Cause:** A refusal that came too late to be told put the cancel back in the queue. Its last check fell in the same turn, and took it for one that had never left.
- **Fix:** Such a copy is in doubt, and is still seen through.
- **Test:** `a_cancel_that_is_about_to_be_sent_again_is_not_called_unavailable`.
- **Cost:** None.
