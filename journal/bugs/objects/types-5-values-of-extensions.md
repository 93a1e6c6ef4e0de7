# types-5: Types got new OIDs if an extension's script stored a value

**Found by** the model that fixed [orm-1](orm-1-cached-type-oids.md), as its remainder. The agent logged `type_oids_not_kept`.

**Cause.** A stored array or row contains the OID of its type, so the target renumbered no type if any such value existed.

**Fix.** It first empties each table that stores such a type, and deletes the statistics and the defaults of added columns. The first round replaces those
rows anyway. Indexes with expressions are suspended before `TRUNCATE`, which would evaluate them.

**Cost.** One more `TRUNCATE` for each table that an extension fills, if the tenant has its own types.

**Test.** `test_types_keep_their_oids_if_an_extension_stores_values` in tests/postgres/objects/test_type_oids.py.
