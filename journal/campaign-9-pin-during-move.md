# campaign-9: A tenant leaves its server after `tenant pin`

Found by a model that tested campaigns.

**Symptom.** The pin succeeded, and an open move then cut over.

**Cause.** Only admission read pins.

**Fix.** The request stores the pin, cancels a move that it forbids, and waits for the outcome. If the move had
cut over, it restores the previous pin and is refused.

**Cost and remainder.** If neither server answers in 10 s, the outcome is unknown, and the pin stays.

**Test.** `tests/simulation/operations/test_goals.py`.
