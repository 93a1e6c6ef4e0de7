# recovery-4: Two regions have a tenant of one name

Found by a model that tested the recovery tools.

**Symptom.** `tenant delete` dropped the database of whichever region answered first.

**Cause.** `tenant adopt` checked only one region, and a lookup returned the first reply.

**Fix.** `tenant adopt` checks the other regions. A tenant's lookup waits for every region, and requires
`--region` for a duplicate.

**Cost and remainder.** A lookup waits for the timeout of an unavailable region, and adoption needs all
regions. `--region`, the API or two simultaneous commands can still create a duplicate, which a lookup misses
while one of its regions is down.

**Test.** `tests/postgres/test_names_across_regions.py`.
