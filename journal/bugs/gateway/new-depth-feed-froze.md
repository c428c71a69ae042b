# A new `depth` feed froze for ever after an outage, with no error

- **Found by:** an independent test of the clients, by a model that had not written them.
- **How it showed:** An outage began within a feed's first interval. The feed then sent nothing more, and its client showed a bid that was
  gone. In 20 short faults, 21 of 97 such feeds froze. No release had this.
- **Cause:** Newcomers wait in a queue of their own until their first interval is over. An outage emptied a book's readers, and woke all but those.
- **Fix:** It wakes them too. No other kind of feed has such a queue.
- **Cost:** None.
- **Test:** The gateway's `an_outage_ends_a_newcomer_as_it_does_the_others`.
