"""The move protocol passes the cancellation schedules, and fails one without any of its rules.

`tests/unit/replication/test_rules.py` does the same for the rules of replication.
"""

import asyncio
import contextlib
import functools
import itertools

import pytest
from msgspec.structs import replace

from tenantshift.catalog.moves import MoveTransitions
from tenantshift.dbserver.serving.data_path import DataPath
from tenantshift.handoff import cutover, records, tokens
from tenantshift.handoff import state as ledger_state
from tenantshift.handoff.held_copies import HeldCopies
from tenantshift.handoff.source import Source
from tenantshift.handoff.target import Target
from tenantshift.protocol.commands import CopyEntry
from tenantshift.protocol.types import CopyRole
from tests.simulation.checker import ViolationError
from tests.simulation.cutover import (
    STEPS,
    TARGET,
    InterruptedMove,
    cancel_and_replay,
    list_members,
)
from tests.simulation.fleet import Fleet
from tests.simulation.scenario import check_convergence

SCHEDULES = list(
    itertools.product(["server.before_import_started", *STEPS], ["pause", "power_loss"])
)


def run_cancellation(step, source_fault):
    scenario = functools.partial(cancel_and_replay, step=step, source_fault=source_fault)
    Fleet(seed=0, replica_count=1).run_scenario(scenario)


def activate_without_token(patch):
    prepare_import = Target.prepare_import

    async def prepare_and_activate(target, request):
        lsn = await prepare_import(target, replace(request, token_hash=records.hash_token(b"")))
        await target.activate_copy(request.copy, b"")
        return lsn

    patch(Target, "prepare_import", prepare_and_activate)


def abort_without_source(patch):
    patch(MoveTransitions, "request_abort", MoveTransitions.record_abort)


def skip_epoch_floor(patch, record_type):
    apply_record = record_type.apply

    def apply_without_floor(record, state):
        floors = dict(state.epoch_floors)
        apply_record(record, state)
        state.epoch_floors = floors

    patch(record_type, "apply", apply_without_floor)


def abort_without_floor(patch):
    skip_epoch_floor(patch, records.ExportAborted)
    # With one member, the catalog would also wait for the target. With more, it does not.
    patch(MoveTransitions, "suspect_source", lambda _: None)
    # Likewise, only a sole member keeps the aborted export open until the target answers.
    patch(HeldCopies, "wait_for_decision", lambda *_: asyncio.sleep(0))


def forget_handoff_on_restart(patch):
    resume_exports = Source.resume_exports

    def reactivate_and_resume(source):
        state = source._primary.state
        for entry in list(state.copies.values()):
            if entry.role is CopyRole.RETIRED:
                state.put_copy(CopyEntry(entry.copy, CopyRole.ACTIVE))
        resume_exports(source)

    patch(Source, "resume_exports", reactivate_and_resume)


def discard_prepared_without_source(patch):
    patch(records.ImportDiscarded, "get_deletable_roles", lambda _: records.IMPORT_ROLES)


def skip_epoch_check(patch):
    def find_any_copy(data_path, copy_id):
        copies = data_path._store.copies.values()
        return next((copy for copy in copies if copy.id.tenant == copy_id.tenant), None)

    patch(DataPath, "find_active_copy", find_any_copy)
    patch(DataPath, "refuse_ignored_write", lambda *_: None)  # The log repeats the check.


def omit_lsn_from_token(patch):
    for module in (cutover, ledger_state):
        patch(module, "compute_token", lambda key, copy, *_: tokens.compute_token(key, copy, None))


MUTATIONS = {
    "no_epoch_check": skip_epoch_check,
    "activate_without_token": activate_without_token,
    "abort_without_source": abort_without_source,
    "discard_without_floor": lambda patch: skip_epoch_floor(patch, records.ImportDiscarded),
    "abort_without_floor": abort_without_floor,
    "volatile_handoff": forget_handoff_on_restart,
    "discard_prepared_without_source": discard_prepared_without_source,
}


@pytest.mark.parametrize(("step", "source_fault"), SCHEDULES)
def test_cancellation_and_replayed_commands_are_safe(step, source_fault):
    run_cancellation(step, source_fault)


@pytest.mark.parametrize("mutate", MUTATIONS.values(), ids=MUTATIONS)
def test_mutation_is_caught(mutate, monkeypatch):
    mutate(monkeypatch.setattr)
    with pytest.raises(ViolationError):
        for step, source_fault in SCHEDULES:
            run_cancellation(step, source_fault)


@pytest.mark.parametrize("is_mutated", [False, True], ids=["intact", "commit_without_lsn_match"])
def test_reply_to_an_earlier_freeze_does_not_commit(is_mutated, monkeypatch):
    """The first freeze times out, and the second receives the first one's reply.

    The mutation loses a write only if the second freeze has changes left to send.
    """
    prepare_import, replies = Target.prepare_import, []

    async def repeat_first_reply(target, request):
        replies.append(replies[0] if len(replies) == 1 else await prepare_import(target, request))
        return replies[-1]

    async def run_scenario(fleet):
        (target,), move = list_members(fleet, TARGET), InterruptedMove(fleet)
        await move.run_until_step("server.before_import_prepared", target.process.pause)
        fleet.loop.call_later(1.5, target.process.resume)
        await move.measure_longest_gap(6, interval_seconds=0.001)
        await check_convergence(fleet)

    expected_reply_count = 2 if is_mutated else 3
    monkeypatch.setattr(Target, "prepare_import", repeat_first_reply)
    if is_mutated:
        monkeypatch.setattr(cutover, "check_prepared_lsn", lambda *_: None)
        omit_lsn_from_token(monkeypatch.setattr)  # It would refuse the activation.
    with pytest.raises(ViolationError, match="lsn") if is_mutated else contextlib.nullcontext():
        for seed in range(4):
            replies.clear()
            Fleet(seed, replica_count=1).run_scenario(run_scenario)
            assert len(replies) == expected_reply_count
    assert len(replies) == expected_reply_count
