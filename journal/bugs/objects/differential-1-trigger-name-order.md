# differential-1: Two equal databases ran their foreign keys in different orders

**Found by** the [differential test](../../design/postgres-differential.md), run by a model. Seeds 7500260 and 7500262 differed from their
references in a run of 1,000, and passed alone. The fault was the test's.

**Cause.** Foreign keys act in the text order of their triggers' names, which end with OIDs. The reference server's counter passed
100,000 during those seeds' setups. Placing a power of ten before the second key of one and the third key of the other gave
the same differences again.

**Fix.** After a setup, the test pads shorter names with zeros. Starting the counters at a million was rejected, because it changes
which OIDs collide in a move. The product needed no change: it copies the order of the names, not of the OIDs.

**Test.** tests/postgres/objects/test_trigger_order.py has a power of ten among the source's triggers, and then among the target's.
