# extended-2: The fault harness raised `KeyError`

**Found by** the extended suite, twice. The tracebacks were not kept, so a model inferred the cause from the source.

**Cause.** The fault `corrupt_file` chose among all seeded tables, including those of the tenants that the fault `overload` creates.
It knows the expected rows only of the workload's tenants.

**Fix.** It chooses among the workload's tenants, as it did before the overload fault existed. The product is unchanged.

**Test.** `test_corruption_skips_the_tenants_of_the_overload_fault`.
