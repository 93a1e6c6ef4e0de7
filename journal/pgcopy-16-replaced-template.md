# A tenant got another tenant's definitions

Found by a model that tested PostgreSQL copies.

- **Cause:** A prediction was checked by a template name that another schema had reused.
- **Fix:** The copied fingerprint is compared.
- **Cost:** None.
- **Test:** Only the tester's script; none in the repository.
