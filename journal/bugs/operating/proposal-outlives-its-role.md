# A proposal outlived the role that had allowed it

**Found by** a model that read every action of every role.

**How it showed.** In a test, a key proposed a funded account and lost the role `customers`. One other key then opened
that account alone.

**Cause.** Only the loss of `money` dropped proposals, and it dropped all.

**Fix.** Under rules 5 a key keeps just the proposals that it still has the roles for.

**Test.** `fixes::authority::proposal_needs_its_roles` in the engine's tests.

**Cost.** A switch of rules 5.
