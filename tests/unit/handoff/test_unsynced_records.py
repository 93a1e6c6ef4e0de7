"""An unsynced server's ledger accepts nothing that its erasure would lose."""

import pytest

from tenantshift.handoff import records
from tenantshift.handoff.state import LedgerState
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.types import CopyId
from tests.unit.handoff.test_records import ACTIVATE, IMPORT, LIMITS, PREPARE, STAGE, build_creation

ENTER, START, FINISH = records.UnsyncedEntered(), records.SyncStarted(), records.SyncFinished()
CREATION, _ = build_creation(CopyId("new", 1))
WITNESS = records.TenantDeleted(CopyId("deleted", 1), remote_server=("db-2", 1))


def apply_records(*applied):
    state = LedgerState(limits=LIMITS)
    for record in applied:
        record.check(state)
        record.apply(state)
    return state


@pytest.mark.parametrize(
    "record", [PREPARE, CREATION, WITNESS], ids=["prepare", "create", "witness"]
)
def test_record_waits_for_the_end_of_the_sync(record):
    for earlier in ([ENTER, IMPORT], [IMPORT, ENTER, START]):
        with pytest.raises(RefusedError, match="must be made durable"):
            apply_records(*earlier, record)
    apply_records(ENTER, IMPORT, START, FINISH, record)


def test_unsynced_server_stages_copies_but_is_not_sealed():
    assert apply_records(ENTER, IMPORT, STAGE).is_unsynced
    with pytest.raises(RefusedError, match="must be made durable"):
        apply_records(ENTER, records.SealSet(sealed=True, revision=1))


def test_deletion_that_an_unsynced_server_has_already_is_not_acknowledged():
    with pytest.raises(RefusedError, match="must be made durable"):
        apply_records(WITNESS, ENTER, WITNESS)


@pytest.mark.parametrize("earlier", [[CREATION], [IMPORT, PREPARE], [IMPORT, PREPARE, ACTIVATE]])
def test_server_with_a_copy_of_its_own_stays_durable(earlier):
    with pytest.raises(RefusedError, match="expected importing"):
        apply_records(*earlier, ENTER)


@pytest.mark.parametrize("earlier", [[START], [ENTER, START], [ENTER, START, FINISH]])
def test_delayed_entry_has_no_effect(earlier):
    with pytest.raises(records.AlreadyAppliedError):
        apply_records(*earlier, ENTER)
