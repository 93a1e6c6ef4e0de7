# A superseded primary lowered an erased instance's stored position

**Found by** a model that read the code. It was shown in a unit test, and not on running instances.

**Cause.** An instance that restarted during a clone stored the position of the latest primary that answered. If that was a superseded one,
the instance became a witness for candidates without the commits for which it had been erased; see [audit-2](../instance/audit-2-old-copy-source.md).

**Fix.** It keeps the higher position, unless the server was rebuilt.

**Test.** tests/postgres/transfer/test_copy_source.py.
