# A ring of pledges repaid its members ahead of an outsider

**Found by** an independent test of the engine, by a model that had not written it.

**How it showed.** One owner's two accounts were opposite each other in two open markets, and one was hedged in a halted one. After
a jump and the end of the halt, an outsider or the cover bore 19,870 and the owner kept 8,100. With no halt they bore 11,780.

**Cause.** The two accounts had pledged for each other, and a ring of pledges was set off before anything else was given back. That
repaid the ring in full, whatever its rank or share. Two owners, or a longer ring, passed the other backers in the same way.

**Fix.** Nothing is set off. Every payment follows its debtor's order and proportions. So that a little money does not go round for
ever, a debtor gives back at once the most that it can afford when what returns to it is counted. Pledges are final when no money can
reach their debtor, from its own markets or through those who owe it, so a ring needs no gap to end.

Setting a ring off once its markets have settled would not do: its money may then still be with a member that owes only to the ring.

**Cost.** A block may read 65,536 more pledges while money is in a ring. Past that, it goes round once in a block. A ring's pledges
count towards initial margin until none of its members can recover. Its members may keep 0.001 in all. At first a debtor that only owed
to a ring could keep that too (seed 52,681 of the search).

**Test.** `money::rings::a_halt_moves_no_deficit_from_an_owner_to_an_outsider_or_the_cover`, in the engine's tests. After every block
the money search checks the order and proportions of what was given back, and that no pledge was dropped whose debtor could pay or
might yet. `no_gang_gains_by_rings_of_pledges` adds rings among several owners.
