# extended-7: A migration failed just as a move yielded to it

**Found by** a model, with seed 9500209 of the differential test from version 15 to 17.

**How it showed.** `ALTER TABLE ... TYPE` on a table with forced row security failed on the source with `could not open relation with OID`. No data was affected.

**Cause.** A table's rewrite opens every relation that has a column of its row type, which a read view has. The lock watchdog ended the export's
session for the migration, and that session dropped its temporary views while the migration was opening one.

**Fix.** The dependency of the view's column on the row type is deleted, so the rewrite does not open the view. PostgreSQL never refused a change because of it.
The view still depends on its table, and is dropped with it. In a loop of that termination, 369 of 577 migrations failed before, and 0 of 457 after.

**Cost.** One more statement for each 100 views.

**Test.** `tests/postgres/transfer/test_read_views.py`.
