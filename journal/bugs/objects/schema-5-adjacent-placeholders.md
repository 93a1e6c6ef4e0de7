# schema-5: A cyclic array constant with a repeated name rolled a move back

**Found by** the tester of schema fixes, a model. A table had the default `'{item_id,item_id}'::regclass[]`, which names its own index.

**Cause.** Each name is restored as a placeholder. The search for its bytes consumed the space before the next element, so that one remained.

**Fix.** The search looks ahead for that space, at no cost.

**Test.** The case `cycle_with_repeated_elements` in tests/postgres/objects/test_ordinary_schemas.py.
