# pgcopy-11: `ICU_LOCALE 'en_US'` prevented an upgrade

Found by a model that tested PostgreSQL copies.

**Symptom.** The move rolled back, because the target had `en-US`.

**Cause.** Since version 16, `CREATE DATABASE` canonicalizes the name.

**Fix.** The target's name is accepted. The collation probe compares how both sort.

**Cost and remainder.** None.

**Test.** `tests/postgres/objects/test_ordinary_schemas.py`: `test_icu_locale_that_the_target_canonicalizes_moves`.
