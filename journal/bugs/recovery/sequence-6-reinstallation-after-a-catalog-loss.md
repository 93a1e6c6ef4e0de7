# sequence-6: `server reinstall` erased nothing or never ended after a catalog loss

**Found by** the `sequence` tester, a model. The catalog was lost after a hook had reinstalled a server. The repeated rebuild hung, or
succeeded with the same installation.

**Cause.** The new catalog numbered the server's incarnations from 1. Its instances had stored an equal or higher `ended_incarnation`,
so they took the request for a repeated or a late one.

**Fix.** The command first asks each instance for the number. One whose ledger is in the incarnation that is being rebuilt answers with more than
it has stored. The number itself never decreases, because it also shows which disks predate a rebuild. The check against late
requests still uses the catalog's incarnation.

**Failed attempt.** Waiting for every instance's answer failed `test_reinstallation_waits_for_an_instance_that_restarts`.

**Cost.** One more request to each instance.

**Test.** `test_server_is_reinstalled_after_its_incarnations_restarted` in tests/postgres/failover/test_restarted_counters.py.
