# The steps for a stolen key left the thief a key and a switch

**Found by** an independent test of the operator's tools, by a model that had not written them.

**How it showed.** After the manual's steps, the thief's dead-man switch removed the customer's new order and stop. A
key that it had minted with no grant still used the customer's share.

**Cause.** `replace-key` kept all that the old key had set, and the customer can see only the keys that have grants.

**Fix.** Under rules 5, replacing the key of a frozen account's owner fires its switch, clears its protection and its
choice on self-trades, and retires its minted keys that none of its accounts has a grant to. Each `unfreeze` looks
again, since a grant can expire unseen in between. Doing this at every replacement would break a routine one, which must
keep the orders, their switch, and agents that await a grant. Retiring every minted key would make the customer deploy
all its agents anew.

**Cost.** Such a replacement reads the table of senders once. It also retires the customer's own keys that trade only
others' accounts.

**Test.** `fixes::authority::recovery_ends_thiefs_hold` in the engine's tests.
