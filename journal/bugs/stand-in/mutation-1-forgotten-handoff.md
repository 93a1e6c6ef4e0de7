# mutation-1: The simulation stopped testing the ledger verdict

**Found by** the extended test `test_mutation_is_caught[serve_without_verdict]`, which no longer caught its mutation.

**Cause.** About one of its 300 random schedules reached the trigger, and an unrelated change (dd1c341) shifted the schedules.
The verdict decides alone only if no stored log position shows that the disk is old.

**Fix.** A directed schedule replaces that case. The orchestrators are killed just before the handoff, the source's disk returns to
that moment, and it starts after the move is published. Over 100 seeds, a read and a write of the old copy were each
served every time with the mutation, and never without it. The product is unchanged.

**Cost.** About 5 s, now in the default suite.

**Test.** `test_only_the_verdict_fences_a_forgotten_handoff` in tests/simulation/test_rollbacks.py.
