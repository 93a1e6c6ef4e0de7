# recovery-4: Two regions have a tenant of one name

Found by a model that tested the recovery tools.

**Symptom.** `tenant delete` dropped the database of whichever region answered first.

**Cause.** `tenant adopt` checked only one region, and a lookup returned the first reply.

**Fix.** The orchestrator asks the other regions before it creates or adopts a tenant. A tenant's lookup waits
for every region, and requires `--region` for a duplicate. `tenant delete` and `tenant release` also require it
if a region does not answer.

**Failed attempt.** A check in the command line missed `--region` and the API.

**Cost and remainder.** A lookup or a creation waits 3 s for an unavailable region.
Regions must fail independently, so an outage or two simultaneous requests can still create a duplicate.
No command then removes either tenant without `--region`.

**Test.** `tests/postgres/test_names_across_regions.py`.
