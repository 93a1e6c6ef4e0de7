"""Gives a tenant its name, if an earlier release activated it while another database had that."""

from tenantshift.handoff.problems import ProblemBoard
from tenantshift.postgres.moves.driver import PostgresDriver
from tenantshift.protocol.problems import Problem
from tenantshift.protocol.types import CopyId, CopyRole


async def restore_original_names(driver: PostgresDriver, problems: ProblemBoard) -> None:
    names, state, found = driver.names, driver.ledger.state, []
    for copy in names.list_provisional_copies():
        if state.get_role(copy) is not CopyRole.ACTIVE:
            continue
        name, original_name = names.get_name(copy), names.get_original_name(copy)
        if not await names.has_database(original_name):
            await _rename_copy(driver, copy)
            continue
        found.append(
            Problem(
                kind="database_name_taken",
                message=f'tenant {copy.tenant} is served as database "{name}", because another '
                f'database is called "{original_name}"',
                next_step="rename or drop that other database",
                subject=copy.tenant,
            )
        )
    problems.set_problems("names", found)


async def _rename_copy(driver: PostgresDriver, copy: CopyId) -> None:
    """An export relies on the name, and its move restores the original one."""
    async with driver.committer.lock:
        state = driver.ledger.state
        if state.get_role(copy) is CopyRole.ACTIVE and copy.tenant not in state.exports:
            await driver.lifecycle.restore_active_name(copy)
