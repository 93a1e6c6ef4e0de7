# access-11: A hook whose path contains `=` never runs

Found by a model that tested access control.

**Symptom.** The rebuild succeeded without a conversion.

**Cause.** Hooks ran through `env`, which took the path for an assignment.

**Fix.** The agent passes the variable in the hook's environment.

**Cost and remainder.** None.

**Test.** `tests/postgres/operations/test_hook_environment.py`.
