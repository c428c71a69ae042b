# A look-up said `Unseen` of a key whose outcome had been given

**Cause.** A look-up is first sent with no confirmation, since most answers are final anyway. This one left a slow executor, got `Unseen` from
another, and went back to the first to be confirmed, under the same id. That executor's late answer to the first try then passed for the confirmed one.
No release has this: it came with the read index.

**Fix.** The first try's id has its top bit set, so its answer fits no later step.

**Test.** Seed 7000690 of the simulator, which found it, and fails without the fix. A change of timing may move it.
