# Verification omitted definitions, and trusted what it did not list

Found by models that reviewed the design and the journal, after pgcopy-1, 3, 16 and 19.

**Symptom.** A copy with another tenant's default, check or view passed verification.

**Cause.** The inventory had no expression of a user's object, and several lists named only what was known to be unsafe.

**Fix.** The finished import's inventory has every definition, normalized by `definition_text.py`, and also aggregates,
ranges, partition keys, options, grantors and `MAINTAIN`. Tables with a text form are hashed again after type OIDs are
assigned. A base type that is not listed as exact is checked by a round trip, and its constants by their bytes.
Statistics are copied only from PostgreSQL's own analysis functions. A row in an unknown catalog is refused.

**Cost and remainder.** Comparing dumps failed, because a restore reprints expressions. The normalized text omits casts
and aliases, so only a template's fingerprint distinguishes those. It was checked against the objects that PostgreSQL's
regression scripts create, restored from 15 to 15, 17 and 18 and from 18 to 17 and 18. That found two false differences,
both now ignored. A constant of an inexact type inside a record is not compared.

**Test.** `tests/postgres/objects/test_definitions.py` and `test_ordinary_schemas.py`.
