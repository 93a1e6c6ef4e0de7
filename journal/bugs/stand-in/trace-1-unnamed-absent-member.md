# trace-1: A majority waits, and `status` does not say why

**Found by** the `trace` tester, a model. Member C was out of sync, A died, and B restarted. B and C ran, and served nothing.

**Cause.** B's disk may be old, so `can_lead` needs the log of another in-sync member. Only a wait under a stale catalog was reported.

**Fix.** The election names the absent member in `status`. The wait stays: C cannot show that B has the last writes.

**Cost.** None.

**Test.** tests/integration/test_absent_in_sync_member.py.
