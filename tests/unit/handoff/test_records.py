"""The rules of single records. The simulation tests them together, under faults."""

import copy

import msgspec
import pytest
from msgspec.structs import replace

from tenantshift.handoff import records
from tenantshift.handoff.cutover import check_prepared_lsn
from tenantshift.handoff.ledger import LocalLedger
from tenantshift.handoff.state import LedgerState
from tenantshift.handoff.tokens import compute_token, hash_token
from tenantshift.protocol import errors
from tenantshift.protocol.commands import FreezePoint
from tenantshift.protocol.types import (
    CatalogVersion,
    CopyId,
    CopyRole,
    Footprint,
    InitialCopySpec,
    MoveParameters,
    Redirect,
    ServerEndpoint,
    ServerLimits,
    Strategy,
)

LIMITS = ServerLimits(file_budget=100, max_tenants=3, max_inbound_moves=1, max_outbound_moves=1)
MOVE = MoveParameters(
    move_id="move-1",
    tenant="acme",
    source=ServerEndpoint("db-0", 1, 1, ("db-0-0:1",)),
    source_epoch=1,
    target=ServerEndpoint("db-1", 1, 1, ("db-1-0:1",)),
    epoch=2,
    strategy=Strategy.STREAM,
    footprint=Footprint(40, 1000),
)
OTHER_MOVE = replace(MOVE, tenant="other", move_id="move-2")
TOKEN = compute_token(b"key", MOVE.target_copy, 7)
IMPORT = records.ImportStarted(MOVE)
PREPARE = records.ImportPrepared(MOVE.target_copy, 7, hash_token(TOKEN))
ACTIVATE = records.ImportActivated(MOVE.target_copy, TOKEN)
DISCARD = records.ImportDiscarded(MOVE.target_copy)
HANDOFF = records.HandoffCommitted(MOVE, lsn=7)
FENCE = records.CopyFenced(MOVE)
ABORT = records.ExportAborted(MOVE, "cancelled")
SEAL = records.SealSet(sealed=True, revision=5)
NEXT_RUN = replace(MOVE, run_number=1)
STAGE = records.ImportStaged(MOVE.target_copy, 0)
RESUME = records.ImportResumed(NEXT_RUN)
STAGE_EXPORT = records.ExportStaged(MOVE)
REVOKE = records.PrepareRevoked(MOVE.target_copy, source_generation=2)


def build_creation(copy_id):
    spec = InitialCopySpec(copy=copy_id, footprint=Footprint(1, 0))
    return records.CreationStarted(spec), records.CreationFinished(copy_id)


EXPORT = (*build_creation(MOVE.source_copy), records.ExportStarted(MOVE))


def build_ledger(*history):
    ledger = LocalLedger()
    limits = records.LimitsSet(LIMITS, 1, catalog=CatalogVersion("first", 1))
    for record in (limits, records.KeyGenerated(b"key"), *history):
        ledger.apply_record(record)
    return ledger


REFUSALS = {
    "handoff after abort": ((*EXPORT, ABORT), HANDOFF),
    "abort after handoff": ((*EXPORT, HANDOFF), ABORT),
    "export after abort": ((*EXPORT[:2], ABORT), EXPORT[2]),
    "import after discard": ((DISCARD,), IMPORT),
    "prepare after discard": ((IMPORT, DISCARD), PREPARE),
    "activation before prepare": ((IMPORT,), ACTIVATE),
    "activation with a wrong token": ((IMPORT, PREPARE), replace(ACTIVATE, token=b"guess")),
    "activation of an earlier prepare": (
        (IMPORT, PREPARE),
        replace(ACTIVATE, token=compute_token(b"key", MOVE.target_copy, 8)),
    ),
    "prepare of a deposed primary": (
        (IMPORT, replace(PREPARE, source_generation=2)),
        replace(PREPARE, lsn=8, source_generation=1),
    ),
    "activation after a revocation": ((IMPORT, PREPARE, REVOKE), ACTIVATE),
    "delayed prepare after a revocation": ((IMPORT, REVOKE), PREPARE),
    "delayed revocation": ((IMPORT, REVOKE, replace(PREPARE, source_generation=2)), REVOKE),
    "activation of a staged import": ((IMPORT, PREPARE, STAGE), ACTIVATE),
    "prepare of a staged import": ((IMPORT, STAGE), PREPARE),
    "prepare of an earlier run": ((IMPORT, STAGE, RESUME), PREPARE),
    "staging of an earlier run": ((IMPORT, STAGE, RESUME), STAGE),
    "resumption above the inbound limit": (
        (IMPORT, STAGE, records.ImportStarted(OTHER_MOVE)),
        RESUME,
    ),
    "seal with a staged import": ((IMPORT, STAGE), SEAL),
    "handoff of a staged export": ((*EXPORT, STAGE_EXPORT), HANDOFF),
    "handoff of an earlier run": (
        (*EXPORT, STAGE_EXPORT, records.ExportStarted(NEXT_RUN)),
        HANDOFF,
    ),
    "resumption after abort": ((*EXPORT, STAGE_EXPORT, ABORT), records.ExportStarted(NEXT_RUN)),
    "resumption above the outbound limit": (
        (
            *EXPORT,
            STAGE_EXPORT,
            *build_creation(OTHER_MOVE.source_copy),
            records.ExportStarted(OTHER_MOVE),
        ),
        records.ExportStarted(NEXT_RUN),
    ),
    "handoff of a fenced copy": ((*EXPORT, FENCE), HANDOFF),
    "drop of a fenced copy": ((*EXPORT, FENCE), records.RetiredCopyDropped(MOVE.source_copy)),
    "seal with a fenced copy": ((*EXPORT, FENCE), SEAL),
    "discard of a prepared import without the source": ((IMPORT, PREPARE), DISCARD),
    "discard of an active copy": (
        (IMPORT, PREPARE, ACTIVATE),
        replace(DISCARD, source_aborted=True),
    ),
    "drop of an active copy": (EXPORT, records.RetiredCopyDropped(MOVE.source_copy)),
    "inbound limit": ((IMPORT,), records.ImportStarted(OTHER_MOVE)),
    "inbound limit during deletion": ((IMPORT, DISCARD), records.ImportStarted(OTHER_MOVE)),
    "outbound limit": (
        (*EXPORT, *build_creation(OTHER_MOVE.source_copy)),
        records.ExportStarted(OTHER_MOVE),
    ),
    "tenant limit": ([build_creation(CopyId(name, 1))[0] for name in "abc"], IMPORT),
    "seal with a retired copy": ((*EXPORT, HANDOFF), SEAL),
    "import while sealed": ((SEAL,), IMPORT),
    "delayed seal": ((records.SealSet(sealed=False, revision=6),), SEAL),
    "conversion without a seal": ((), records.ConversionStarted(5)),
    "conversion for an earlier seal": ((SEAL,), records.ConversionStarted(4)),
    "restart of a conversion for an earlier seal": (
        (SEAL, records.ConversionStarted(6), records.ConversionFinished("first")),
        records.ConversionStarted(4, is_restart=True),
    ),
    "unseal during conversion": (
        (SEAL, records.ConversionStarted(6)),
        records.SealSet(sealed=False, revision=7),
    ),
    "command of an earlier catalog boot, after a delayed fence of that boot": (
        (
            records.CatalogBootFenced("first", None, "b"),
            records.CatalogBootFenced("first", None, "a"),
        ),
        replace(IMPORT, catalog=CatalogVersion("first", 9, "a")),
    ),
    "command of a replaced catalog": (
        (records.CatalogAdopted("first", CatalogVersion("second", 1)),),
        replace(IMPORT, catalog=CatalogVersion("first", 9)),
    ),
}


@pytest.mark.parametrize(("history", "record"), REFUSALS.values(), ids=REFUSALS)
def test_refused_record_changes_nothing(history, record):
    ledger = build_ledger(*history)
    expected = copy.deepcopy(ledger.state)
    with pytest.raises(errors.RefusedError):
        ledger.apply_record(record)
    assert ledger.state == expected


def test_activation_releases_the_reservation_and_the_slot():
    ledger = build_ledger(IMPORT, PREPARE)
    assert (ledger.get_reserved(), ledger.state.inbound_move_count) == (MOVE.footprint, 1)
    ledger.apply_record(ACTIVATE)
    assert (ledger.get_reserved(), ledger.state.inbound_move_count) == (Footprint(), 0)
    assert ledger.state.get_role(MOVE.target_copy) is CopyRole.ACTIVE


def test_delayed_prepare_does_not_invalidate_the_token():
    delayed = replace(PREPARE, lsn=6, token_hash=b"earlier")
    ledger = build_ledger(IMPORT, PREPARE, delayed, ACTIVATE)
    assert ledger.state.get_role(MOVE.target_copy) is CopyRole.ACTIVE


def test_redirect_exists_only_after_the_handoff_and_outlives_the_copy():
    assert build_ledger(*EXPORT).find_redirect("acme", 1) is None
    deletion = records.RetiredCopyDropped(MOVE.source_copy)
    ledger = build_ledger(*EXPORT, HANDOFF, deletion, records.DeletionFinished(MOVE.source_copy))
    assert ledger.find_redirect("acme", 1) == Redirect(MOVE.target, 2, TOKEN)
    assert ledger.find_redirect("acme", 2) is None


def test_applied_reservation_counts_once_while_its_commit_is_still_returning():
    ledger = build_ledger()
    with ledger.hold_capacity(IMPORT, Footprint(), IMPORT.move.footprint):
        ledger.apply_record(replace(IMPORT))
        assert ledger.get_reserved() == IMPORT.move.footprint


def test_reservations_and_limits_count_while_they_are_being_committed():
    ledger = build_ledger(IMPORT)
    for hold in (
        ledger.hold_capacity(IMPORT, Footprint(), Footprint(1, 0)),
        ledger.hold_limits(Footprint(), replace(LIMITS, file_budget=99)),
    ):
        with hold, pytest.raises(errors.BudgetExceededError):
            ledger.check_capacity(Footprint(60, 0))
        ledger.check_capacity(Footprint(60, 0))


def test_budget_cannot_be_lowered_below_its_use():
    hold = build_ledger(IMPORT).hold_limits(Footprint(10, 0), replace(LIMITS, file_budget=49))
    with pytest.raises(errors.BudgetExceededError), hold:
        pass


def test_reply_to_an_earlier_freeze_does_not_allow_the_handoff():
    with pytest.raises(errors.UnavailableError):
        check_prepared_lsn(FreezePoint(8, b""), prepared_lsn=7)


def test_state_survives_encoding():
    state = build_ledger(*EXPORT, HANDOFF, records.ImportStarted(OTHER_MOVE)).state
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(state), type=LedgerState) == state


def test_conversion_of_an_earlier_release_counts_for_every_hook():
    stored = msgspec.msgpack.encode({"type": "ConversionFinished"})
    finished = msgspec.msgpack.decode(stored, type=records.Record)
    assert build_ledger(SEAL, records.ConversionStarted(6), finished).state.is_converted_by("any")


def test_conversion_without_a_hook_counts_for_no_hook():
    state = build_ledger(SEAL, records.ConversionStarted(6), records.ConversionFinished("")).state
    assert state.is_converted_by(None)
    assert not state.is_converted_by("any")
