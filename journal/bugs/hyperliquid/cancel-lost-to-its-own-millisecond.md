# A `cancelByCloid` did not stop an order with the same nonce

**Found by** a model that read the code, and had not written it.

**How it showed.** The cancel overtook its order and called it gone, and the order then rested.

**Cause.** A cancel stops smaller keys, and within a millisecond an order's key is nearly always the greater.

**Fix.** Under rules 5, a link's cancel by label stops its whole millisecond.

**Cost.** An order that reuses a cloid needs a later nonce than its cancel.

**Test.** `fixes/orders/links_cancel_wins_tie.rs` of the engine.
