# campaign-1: `wait` ignores a region's part

Found by a model that tested campaigns.

**Symptom.** `wait` exited 0 for a repeated two-region drain while one server had all its tenants.

**Cause.** One region started the new ID, and the other attached to the earlier one. A missing part was an
error only if a region was down.

**Fix.** `wait` fails unless it finds as many parts as the ID names. A repeated command attaches to all parts
of the earlier operation, if its finished parts succeeded and their servers are still drained. Otherwise it
gets a new ID, which is an alias in each region that attached (history-2).

**Cost.** A command for several regions first lists their operations.

**Test.** `tests/operator/test_regions.py`:
`test_wait_does_not_succeed_while_a_part_is_open_under_another_id`.
