# clients-16: A fragmented request exceeds the header limit

Found by a model that tested the clients.

**Symptom.** 12 kB of headers, or many small chunks, got 400 if they arrived in separate reads.

**Cause.** Reads without a parser callback were added to the header size, so headers counted twice and chunk
framing accumulated.

**Fix.** Bytes since the last callback have their own counter.

**Cost and remainder.** None.

**Test.** `tests/unit/runtime/test_http_parser.py`.
