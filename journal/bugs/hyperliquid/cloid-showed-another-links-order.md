# `orderStatus` called an order that never ran `filled`, by another link's cloid

**Found by** an independent test of an earlier fix, by a model that had not written it. No release had the bug.

**How it showed.** Two bots of one account both counted their cloids from 1. After a 504, one was shown the order of the
other.

**Cause.** A cloid is unique only within a link, but lists, fills and channels showed every key's. To agree with them,
`orderStatus` had been made to fall back on other keys' orders.

**Fix.** Another key's orders and fills have no cloid, and the fallback is gone. A cancel still says if another key has
that cloid open.

**Cost.** A bot that is given a new link knows its earlier orders only by their oids.

**Test.** `test_a_cloid_is_shown_only_to_its_own_link`, in `tests/hyperliquid/test_authority.py`.
