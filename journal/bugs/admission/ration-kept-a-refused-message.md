# A sender of large messages got two thirds of its share

**Found by** an independent test of admission, by a model that had not written it.

**How it showed.** Senders of cancel-manys of 200 got 2,595 each in 15 s, and their equals 4,200.

**Cause.** The engine refused a message that came just too early, but its gateway's ration stayed charged for it. So every second turn was lost.

**Fix.** The gateway gives that back, as the worker did.

**Cost.** None.

**Tests:** admission's `a_sender_of_large_messages_gets_its_whole_share`.
