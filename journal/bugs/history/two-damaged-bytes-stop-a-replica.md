# Damage to a piece's version and the byte after it stops that replica at every start

**Found by** an independent test of the core, by a model that had not written it.

**How it showed.** With bytes 7 and 8 of a piece damaged, the replica exited with 78 at each start. With only one of
them it did not.

**Cause.** A piece with a greater version that fails today's checksums is taken for another release's, which must not be
deleted.

**Fix.** Not fixed.

**Tests.** None yet.
