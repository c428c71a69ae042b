# Shares of about one message a second passed the capacity

**Found by** seed 3 of admission's random venues.

**How it showed.** 2 s admitted 112% of a capacity of 134. With 80 holders and a capacity of 60, it swung between 83 and 133%.

**Cause.** Flooders' debts ran out together, so all had their turn at once.

**Fix.** Under rules 5 (`TinySharesFit`), such holders' allowances range from a quarter of a message more to three quarters less.

| tried | seed 3's fullest 2 s | seed 104's | `other_classes_make_room` |
|---|---|---|---|
| Nothing | 112% | 128% | passes |
| Half a message either way | 110.4% | 127% | passes |
| **From 1/4 more to 3/4 less** | passes | under 128% | passes |
| Up to one message less | 106% | 119% | fails |
| Half either way, and the class pays for what runs only for its floor | 109% | 125% | fails |

**Cost.** Such a holder's burst can be one message more or less.

**Tests:** `random_venues_keep_the_promises`, which has seed 3 again, and the engine's `tiny_shares_fit.rs`.

In each variant at least 8 of 400 random venues still admitted over 110%, which was [another bug](tiny-debts-hid-an-excess.md).
