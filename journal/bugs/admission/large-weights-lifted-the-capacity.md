# Large weights turned admission off

- **Who found it:** an independent test of the gateway, by a model that had not written it.
- **How it showed:** holders of weights 1,000,000 and 500,000 were admitted 10,000 a second at a capacity of 2,000.
- **Cause:** the curve of demand began at 0.125 a second for each unit of weight, and was far too flat below that. A
  floor of under 1 for each unit was also rounded to 0.
- **Fix:** the curve begins 21 octaves lower, and the floor is rounded after it is weighted.
- **Cost:** a shard's report of demand grows from 1.9 to 3.2 KB, and the control step with it.
- **Test:** `the_largest_weights_split_the_capacity_like_small_ones` of admission.
