# verify-1: A repeated `fill` or `rebalance` skips a region

Found by a model that tested recent fixes.

**Symptom.** The command exited 0 with the old result of the region that had finished.

**Cause.** The fix of campaign-1 took every succeeded part except a drain's to be current.

**Fix.** Only a drain or rebuild attaches to finished parts, and only while their servers are still `drained` or
`active`. Each region with an open part must accept the attachment itself.

**Test.** `tests/operator/test_regions.py`.
