# campaign-15: A slot's spill files exceeded the file budget

Found by a model that tested campaigns.

**Symptom.** A transaction with 50,000 subtransactions added 9,000 files to the source of a streamed move.

**Cause.** Beyond `logical_decoding_work_mem`, PostgreSQL writes each subtransaction to its own file. Counting them
cannot keep a limit, because thousands appear between two polls.

**Fix.** The slot has `stream-changes`, so PostgreSQL sends such a transaction instead.

**Cost and remainder.** `test_decoding` omits its rows, so the round copies every streamed table again. A large tenant
that keeps committing transactions over 64 MB needs a higher `logical_decoding_work_mem`.

**Test.** `tests/postgres/objects/test_source_resources.py`:
`test_large_transaction_spills_no_file_for_each_subtransaction`.
`tests/postgres/objects/test_large_transactions.py` has an expected failure for the remainder.
