# pgcheck-6: An intact index on `citext` was refused

**Found by** the `pgcheck` tester, a model. The move said that the index "has entries that its functions do not return".

**Cause.** The [index check](../transfer/postgres-irreproducible-indexes.md) grouped keys by their type's equality, and looked them up by
that of the operator class. With `text_pattern_ops` on `citext`, `a` and `A` were one group and two keys.

**Fix.** It groups by the operator class's equality, which `GROUP BY` takes from `ORDER BY ... USING`.

**Cost.** The check sorts its groups.

**Test.** `test_indexes_with_another_equality_than_their_types_move` in tests/postgres/objects/test_stored_differences.py.
