# Failures of an instance that nobody reported

Found by the `review` tester, a model, by reading.

| Failure | Fix | Test in tests/postgres |
|---|---|---|
| Patroni exited repeatedly, and its instance looked healthy | `status` reports an instance without Patroni's session | `test_status_reports_a_patroni_that_keeps_exiting` |
| The role for direct lease renewals could not be created | `status` has the error | `test_status_names_the_cause_if_the_lease_role_cannot_be_provided` |
| An erased data directory could not be deleted | It is logged, and tried again at the next start | None |
| Only one agent's memory knew that a server had lost commits, and a failed ledger check was ignored | A table records that until the check succeeds, and the server waits for it | `test_restored_source_waits_for_the_target_of_its_open_move` |
