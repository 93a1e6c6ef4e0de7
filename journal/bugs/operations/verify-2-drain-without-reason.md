# verify-2: A drain waits for a drained server without a reason

Found by a model that tested recent fixes.

**Symptom.** After a catalog restart, a drain whose drained server was off stayed `running`.

**Cause.** The fix of history-14 raised its error outside the operation's blockers.

**Fix.** The drain is `blocked`, and names the server.

**Cost and remainder.** The server must still run once, because an old catalog could call a refilled server
drained.

**Test.** `tests/simulation/operations/test_goals.py`.
