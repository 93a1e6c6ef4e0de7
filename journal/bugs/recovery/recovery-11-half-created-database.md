# recovery-11: a catalog rebuild gave a half-created database its final name

- **Found by** the recovery tester, a model.
- **Symptom.** The incomplete database stayed as an unmanaged one, and the creation could not be repeated.
- **Cause.** A rebuilt catalog cannot tell a creation from an adoption, so it asks to keep the data.
- **Fix.** The agent decides. A copy that was never active and lacks its original name was not adopted, and is dropped.
- **Test.** `tests/postgres/instance/test_crash_leftovers.py`.
