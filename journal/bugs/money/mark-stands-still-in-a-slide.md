# With one of three oracles silent, or four sound ones, the mark stood still through a slide

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** The price fell by 12% in 10 s. The mark stayed at 100 with nothing pending, a long withdrew 130,000, and
the short got 20,000 of its 120,000. The view of oracles blamed the sound ones.

**Cause.** An even number of prices gave no median unless the middle two were near. Two readings of a moving price are not.

**Fix.** Under rules 5 the mark moves as far as most of all oracles have gone. See [one rule for the
mark](../../one-rule-for-the-mark.md). The view allows for the last second's move.

**Cost.** With an even number, the mark goes to the nearer of the middle two, and not to their mean.

**Test.** `fixes::money::mark_by_majority` in the engine's tests.
