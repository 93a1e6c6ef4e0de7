# Edits of the fleet file that were misapplied

Found by a model that tested the deployment, mostly by reading.

**Symptom.** (1) Reordering a server's `hosts` gave its members empty directories. (2) A second host's `up` undid
`server set`, and the reversal of an edit was ignored after a timed-out `up`. (3) An edit of `base_port` was ignored,
and `certificates` ignored one of `address`.

**Cause.** (1) A member is named by its index. (2) Each host applied each edit, and saved that only after its wait.
(3) Ports and certificates were kept by name.

**Fix.** (1) It is refused. (2) A registration is saved at once, with a count of edits. A host omits the keys that the
host with the highest count has already registered. (3) The first is refused, and a certificate that lacks the address
is issued again.

**Cost and remainder.** If the host that applied an edit is unreachable, the next host applies it again.

**Test.** `tests/unit/launcher/test_edits.py`; `tests/operator/test_fleet_edits.py`:
`test_each_edit_of_a_limit_is_applied_once`, `test_edit_can_be_reverted_after_a_wait_has_been_interrupted`.

**Outcome.** The catalog now [stores the last applied edit](../../design/admin-revisions.md), and the expected failure is an ordinary test.
