# types-2: Keeping type OIDs changed the data in constants

**Found by** the tester of [orm-1](orm-1-cached-type-oids.md), a model, with views of random nested constants. The move rolled back with
"cache lookup failed for type 768", or with a definition that differed.

**Cause.** In a row, a range or an array of domains, any four bytes that equalled the old OID of one of its types were replaced.

**Fix.** `find_type_oids` follows the value's stored layout, and yields only its headers' OIDs and its `regtype` values.

**Cost.** The agent depends on those layouts, which `pg_upgrade` keeps stable. The branch for big-endian hosts has never run.

**Test.** tests/postgres/objects/test_type_oids.py. The random constants passed on versions 16 to 18.
