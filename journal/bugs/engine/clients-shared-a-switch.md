# A living client kept a dead one's orders on the book

**Cause.** A sender had one dead-man switch, which every client of its key renewed.

**Fix.** Under rules 6 a renewal may name its client. [rules-6](../../rules-6.md#a-switch-for-each-client) has the options.

**Tests.** `switches.rs`. The simulator's storms draw three switches for one agent.
