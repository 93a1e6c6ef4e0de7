# verify-5: A region duplicates the names of one that was added later

Found by a model that tested recent fixes.

**Symptom.** After `up` had added a region, `tenant seed` created one of its names in an earlier region.

**Cause.** An orchestrator knows only the regions of its start.

**Fix.** `tenant create`, `seed` and `adopt` ask the regions that the orchestrator does not know.

**Second fix.** That left the API unchecked. A region asks all others before it takes a name, and that request now names its own
orchestrators, signed with the cluster token. The receiver asks them from then on.

**Cost and remainder.** An orchestrator that crashes and restarts with its old flags forgets the new region until that takes its next name.
Storing it was rejected, because every creation would then wait for a removed region for ever.

**Test.** `tests/unit/cli/test_fleet_client.py`, `test_api_refuses_a_name_of_a_region_that_was_added_later` in `tests/operator/test_regions.py`.

**Outcome.** The catalog now [stores the regions](../../design/tenant-names.md).
