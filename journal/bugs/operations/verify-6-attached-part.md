# verify-6: The dashboard shows an operation with an attached part as unknown

Found by a model that tested the stand-in's and the dashboard's fixes.

**Symptom.** A two-region drain stayed `unknown` after it had succeeded.

**Cause.** One region had attached it to an earlier drain, and lists only that ID.

**Fix.** The page asks each region for the parts that the others' lists imply.

**Cost and remainder.** Up to five more requests for each region and poll. Beyond five such operations, the older ones
stay `unknown`.

**Test.** `tests/operator/test_dashboard_operations.py`: `test_part_that_attached_to_an_earlier_operation_is_shown`.
