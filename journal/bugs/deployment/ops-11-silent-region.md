# ops-11: A silent region delays tenant commands by 20 s

Found by a model that tested deployments.

**Symptom.** `move` and `tenant show` for a healthy region's tenant took 20 s.

**Cause.** The search for a duplicate name waited out every region's retries.

**Fix.** It ends 3 s after the first match. Only `tenant delete` and `tenant release` wait for every region.

**Test.** `tests/unit/cli/test_fleet_client.py`.
