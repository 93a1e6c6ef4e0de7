"""Adds staged moves to any random schedule, and lets cutovers be blocked at random steps."""

import asyncio
import contextlib
from unittest import mock

from tenantshift.catalog.admission import MoveRequest
from tenantshift.catalog.keys import PLACEMENTS
from tenantshift.dbserver.serving.driver import StandinDriver
from tenantshift.handoff.target import Target
from tenantshift.orchestrator.workflows import staged_moves
from tenantshift.orchestrator.workflows.moves import cancel_move, resume_move, start_move
from tenantshift.protocol.errors import CutoverBlockedError
from tenantshift.protocol.types import Footprint, Strategy
from tests.simulation.fleet import SERVER_NAMES, TENANT_NAMES
from tests.simulation.scenario import FAULT_PHASE_SECONDS, ignore_product_errors
from tests.simulation.tenant_lifecycle import RECREATED_TENANT

COMMAND_RATE = 4
BLOCKED_PROBABILITY = 0.2


@contextlib.contextmanager
def block_cutovers(is_blocked):
    """`is_blocked(step)` decides each attempt, before the freeze and after the prepare."""
    freeze, prepare_import = StandinDriver.freeze, Target.prepare_import

    async def freeze_unless_blocked(driver, move):
        if is_blocked("freeze"):
            raise CutoverBlockedError("the session of pid 7 holds a lock")
        return await freeze(driver, move)

    async def prepare_and_block(target, request):
        lsn = await prepare_import(target, request)
        if is_blocked("prepare"):
            raise CutoverBlockedError("the session of pid 8 holds a lock")
        return lsn

    with (
        mock.patch.object(StandinDriver, "freeze", freeze_unless_blocked),
        mock.patch.object(Target, "prepare_import", prepare_and_block),
    ):
        yield


def add_staging(run_schedule):
    """Return a schedule in which another operator stages, resumes and cancels moves."""

    async def run_with_staging(fleet):
        random, end_time = fleet.random, fleet.loop.time() + FAULT_PHASE_SECONDS

        def is_blocked(step):
            return fleet.loop.time() < end_time and random.random() < BLOCKED_PROBABILITY

        with (
            block_cutovers(is_blocked),
            mock.patch.object(staged_moves, "INTERVALS_PER_DEADLINE", 2000),
        ):
            operator = asyncio.create_task(_send_random_commands(fleet, end_time))
            await run_schedule(fleet)
            operator.result() if operator.done() else operator.cancel()

    return run_with_staging


async def _send_random_commands(fleet, end_time):
    while True:
        is_ending = fleet.loop.time() > end_time
        command = _end_staged_moves if is_ending else _send_command
        call = fleet.call_admin(lambda api, command=command: command(fleet, api))
        fleet.start_background_task(ignore_product_errors(call))
        await asyncio.sleep(1 if is_ending else fleet.random.expovariate(COMMAND_RATE))


def _list_staged_moves(api):
    return [move for move in api.core.fleet.open_moves.values() if move.is_idle]


async def _send_command(fleet, api):
    random, staged = fleet.random, _list_staged_moves(api)
    draw = random.random()
    if not staged or draw < 0.35:
        await _stage_tenant(fleet, api.core)
    elif draw < 0.45:
        await cancel_move(api.core, random.choice(staged), "cancelled at random")
    else:
        await resume_move(api.core, random.choice(staged), is_stage_only=draw < 0.65)


async def _stage_tenant(fleet, core):
    random = fleet.random
    tenant = random.choice([*TENANT_NAMES, RECREATED_TENANT])
    placement = await core.catalog.read_record(PLACEMENTS[tenant])
    if placement and placement.server:
        request = MoveRequest(
            tenant=tenant,
            source=placement.server,
            target=random.choice(SERVER_NAMES),
            footprint=Footprint(3),
            strategy=random.choice(list(Strategy)),
            is_stage_only=True,
        )
        await start_move(core, request)


async def _end_staged_moves(fleet, api):
    for move in _list_staged_moves(api):
        if move.is_stage_only and fleet.random.random() < 0.7:
            await ignore_product_errors(resume_move(api.core, move))
        elif move.is_stage_only:
            await cancel_move(api.core, move, "the schedule has ended")
