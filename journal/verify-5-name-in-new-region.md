# verify-5: A region duplicates the names of one that was added later

Found by a model that tested recent fixes.

**Symptom.** After `up` had added a region, `tenant seed` created one of its names in an earlier region.

**Cause.** An orchestrator knows only the regions of its start.

**Fix.** `tenant create`, `seed` and `adopt` ask the regions that the orchestrator does not know.

**Cost and remainder.** The API itself checks such a region only after the restart that `up` asks for.

**Test.** `tests/unit/cli/test_fleet_client.py`.
