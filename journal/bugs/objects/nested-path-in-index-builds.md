# nested-path: An index got wrong entries if one function set the path for another

**Found by** the model that fixed [last-1](last-1-settings-in-defaults.md). The move to version 17 succeeded, and an index scan missed rows.

**Cause.** Since version 17, `REINDEX` replaces `search_path`. So each function without its own path got the owner's during the build.
That also overrode the path which a function would have inherited from its caller.

**Fix.** Only a function that a build can call directly gets the path.

**Cost and remainder.** No cost. The bug remains for a function that is called both ways, as by an index or a constraint and by a
function with another path.

**Test.** `test_nested_function_keeps_the_path_of_its_caller` in tests/postgres/objects/test_index_settings.py.

**Outcome.** A table's constraint no longer makes a build lend the path, and [an index that needs both paths](../../design/index-verification.md) is refused.
