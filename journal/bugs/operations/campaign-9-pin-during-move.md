# campaign-9: A tenant leaves its server after `tenant pin`

Found by a model that tested campaigns.

**Symptom.** The pin succeeded, and an open move then cut over.

**Cause.** Only admission read pins.

**Fix.** The request cancels a move that the pin forbids, waits for its outcome, and stores the pin only if no
other move has started. If the move had cut over, the request is refused. A first fix stored the pin first and
undid it on refusal, which failed when the request was repeated (verify-3).

**Cost and remainder.** If the move's servers do not answer in 10 s, the status is 504, and the move stays
cancelled.

**Test.** `tests/simulation/operations/test_goals.py`.
