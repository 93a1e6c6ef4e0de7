# core-3: A paused worker stops every write

Found by a model that tested the stand-in's core.

**Symptom.** SIGSTOP of one worker stopped all tenants' writes for 14 to 54 s.

**Cause.** Its flush ended only after two timeouts of 30 s, and the other flushes waited for it.

**Fix.** While a worker has a flush, the member kills it if it finds it stopped twice in a row, 0.5 s apart. Shorter timeouts were rejected,
because a worker runs at a low priority and waits for its disk. Any other slow job now holds only its own copy
(core-4).

**Cost and remainder.** A worker that hangs without being stopped still holds its copies' flushes until the timeouts.

**Test.** `tests/unit/dbserver/test_workers.py`: `test_paused_worker_is_replaced_without_a_timeout`.

The first attempt killed every stopped worker. That ended the pauses with which tests hold a copy, and only a flush
delays writes.
