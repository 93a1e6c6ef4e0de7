# drivers-4: An array whose NULL element was replaced kept its tenant from moving

**Found by** the tester of clients, a model. After `UPDATE ... SET answers[2] = 2`, every move rolled back with different row hashes.

**Cause.** Such an array keeps its NULL bitmap, which sets a flag in its binary form. The target stores it without one.

**Fix.** The source's agent clears an unused flag before it hashes and sends the row. An array inside a range travels as text.
Sending every array as text was rejected, because those tables would need a query plan instead of a plain `COPY`.

**Cost.** Python parses each chunk of a table with an array column that may have such a flag.

**Test.** tests/postgres/objects/test_array_values.py.
