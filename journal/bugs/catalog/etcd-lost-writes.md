# The etcd supervisor loses confirmed writes, or sets an intact directory aside

Found by a model that read the journal's stated limits. Both cases were then reproduced.

**Symptom.** (1) A rejoining member voted for a write before its supervisor had noticed its promotion. After the loss
of the leader, the new cluster lacked that write. (2) While etcd could not start at all, all three members renamed
their intact directories to `unreadable-*`.

**Cause.** (1) The member's previous directory stayed current until it answered as a voter, up to 7 s after the
promotion. (2) Every exit of etcd counted as damage.

**Fix.** (1) The file `joining` names the learner's directory. Whenever the member stops, that directory becomes
current if its log has the member's own promotion, which precedes every write that counted on its vote. Switching
before the promotion was rejected: the learner may lack part of the log. (2) A directory is set aside only if etcd
then starts on an empty one, and fails on this one again.

**Second fix.** A learner that falls 5,000 entries behind just after it had caught up gets its promotion only inside a
snapshot. The voters in the file of each snapshot that the log names now count too.
`tests/faults/test_etcd_promotion_snapshot.py` shows it with etcd alone.

**Cost and remainder.** A memory limit that only the full database
exceeds still counts as damage; the directory is kept.

**Test.** `tests/faults/test_catalog_stores.py`: `test_write_that_only_a_just_promoted_member_confirmed_survives` and
`test_etcd_that_cannot_start_at_all_keeps_its_directory`.
