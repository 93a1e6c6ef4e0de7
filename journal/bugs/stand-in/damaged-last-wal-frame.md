# A damaged last WAL frame and a lost disk lose a write

Found by a model that read the journal's stated limits, and reproduced in the simulation.

**Symptom.** With one member outside `in_sync`, a second with an empty disk and one flipped byte in the third's last
frame, an acknowledged write vanished silently.

**Cause.** Only a single member wrote the duplicate that tells a damaged frame from a torn one.

**Fix.** Every member writes it. The format is unchanged.

**Cost and remainder.** Each member writes its WAL's bytes twice, in the same sync. Damage to an earlier frame or the
checkpoint is still found only at a restart. Together with a lost disk, it then stops the server instead of losing a
write silently.

**Test.** `tests/simulation/test_last_intact_disk.py`: `test_damaged_last_frame_and_a_lost_disk_lose_no_write`.
