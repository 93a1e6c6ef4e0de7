# ci-9: A former primary's error blocked a refill

**Found by** a full test run. A model traced it in the logs. A rebuild stayed blocked for ten minutes.

**Cause.** An agent counted files after the hook had erased its server. The other agent served the next incarnation, and the first kept reporting
`usage_unknown`, which blocks imports.

**Fix.** Only a serving agent reports it, at no cost.

**Test.** `test_erasing_hook_finds_the_moved_databases_fenced` showed it once. None forces the race.
