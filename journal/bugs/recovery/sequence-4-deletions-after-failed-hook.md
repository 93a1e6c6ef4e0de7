# sequence-4: No rebuild succeeded after an erasing hook had failed

**Found by** the `sequence` tester, a model. The campaign was cancelled. A rebuild without the hook, and every later one,
paused with "cannot seal a server that holds 1 tenant copies".

**Cause.** That rebuild deletes the copies that were left for the hook. The agent ignored the loss of its server once a conversion
had started, so it repeated the deletions without a ledger. The orchestrator repeats the seal with each poll, and that was
refused until they ended, also if they were only slow.

**Fix.** While a conversion deletes copies, a restarted or erased server ends the generation as usual. The next one continues
from what is on the disk. A repeated seal succeeds meanwhile, and every hook waits for the deletions.

**Cost.** If the failed hook left PostgreSQL stopped, such a rebuild waits until an operator starts it.

**Tests.** `test_rebuild_without_the_hook_succeeds` and `test_rebuild_without_the_hook_waits_for_slow_deletions` in
tests/postgres/operations/test_failed_hooks.py.
