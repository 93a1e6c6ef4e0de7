# audit-2: Interrupted rewinds elected the old disk of their source

**Found by** the `audit` tester, a model. Two of four instances were being rewound when all crashed, and their source returned with an
old disk. It was promoted before the intact standby had started. That one was then rewound, and 20 commits were lost.

**Cause.** An instance that had given up its data was a witness for any candidate at its source's address, even if the candidate was behind the
position that it had stored. Three instances were safe, because they need every answer after a restart.

**Fix.** Such an instance is a witness only if all the others have answered, and none can have more than the candidate.

**Cost.** Until then nobody is promoted without `force-promotion`. That also holds for an intact source whose stored flush position split its last record.

**Test.** `test_old_disk_of_a_copy_source_is_approved_only_if_no_instance_can_have_more` in tests/unit/postgres/test_witness_rules.py.
