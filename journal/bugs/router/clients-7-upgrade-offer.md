# clients-7: A large PUT with an `Upgrade` header gets two responses

Found by a model that tested the clients.

**Symptom.** Java's default client got 400, or 204 and then 400.

**Cause.** The request was parsed again recursively, and the outer call counted the body as header bytes.

**Fix.** A loop replaces the recursion, which pipelined offers could also exhaust.

**Cost and remainder.** None.

**Test.** `tests/unit/runtime/test_http_parser.py`.
