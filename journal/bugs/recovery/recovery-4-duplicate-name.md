# recovery-4: Two regions have a tenant of one name

Found by a model that tested the recovery tools.

**Symptom.** `tenant delete` dropped the database of whichever region answered first.

**Cause.** `tenant adopt` checked only one region, and a lookup returned the first reply.

**Fix.** The orchestrator asks the other regions before it creates or adopts a tenant. A tenant's lookup waits
for every region, and requires `--region` for a duplicate. `tenant delete` and `tenant release` also require it
if a region does not answer.

**Second fix.** Two simultaneous requests both succeeded. An orchestrator now reserves the names in memory before it asks, and
asks every orchestrator of the other regions. One that has an undecided reservation answers 409. The request then gives up its
own reservation and tries again after a random delay, for up to 20 s. Reporting a reserved name as used would refuse both.

**Failed attempt.** A check in the command line missed `--region` and the API.

**Cost and remainder.** A lookup waits 3 s for an unavailable region, and a creation for any silent orchestrator of another.
Regions must fail independently, so an outage can still create a duplicate: a region that is down may have taken any name just before.
No command then removes either tenant without `--region`.

**Test.** `tests/postgres/adoption/test_names_across_regions.py`.

**Outcome.** A creation now [needs every region's answer](../../design/tenant-names.md).
