# Large weights rounded the floor up, and payments down

**Found by** an independent test of admission, by a model that had not written it.

**How it showed.** Fifty holders of weight 1,000,000 were admitted 140% of the capacity.

**Cause.** The floor was rounded up for each unit of weight, and then multiplied. With that mended, they got 88%, since payments were
rounded down in the same way.

**Fix.** The floor is rounded last, and a payment's remainder is kept for the next (`ExactWeights`).

**Cost.** None.

**Tests:** the engine's `the_largest_weights_lift_no_floor`.
