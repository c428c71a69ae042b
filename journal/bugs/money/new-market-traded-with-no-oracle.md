# A new market traded at the typed price before any oracle had priced it

**Cause.** A listing counted as a fresh mark. With 15 typed for 150, a maker that quoted at the mark lost two thirds of its equity.

**Fix.** Under rules 6 a market begins stale. The usual guard then applies to the first price, so one that is far from the typed mark must stand for a
second. The first price starts no pause of liquidation, as no position exists yet.

**Tests.** `listing.rs`, which fails under rules 5. Tests and scripts that traded in a market with no oracle now send a price first.
