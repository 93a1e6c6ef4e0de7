# clients-10: One tenant's unread responses refuse every tenant

Found by a model that tested the clients.

**Symptom.** After a burst of 600 GETs of 1 MiB from a paused client, the app server answered every tenant with 503.

**Cause.** A GET reserves nothing, because its size is unknown, and its response was then added to the budget
unchecked.

**Fix.** The response of a GET is checked against its tenant's share before it is written, and becomes a 503 if it
does not fit.

**Cost and remainder.** Such a read is done and then discarded.

**Test.** `tests/unit/runtime/test_http_memory.py`:
`test_burst_of_unread_responses_stays_within_the_share_of_its_tenant`.
