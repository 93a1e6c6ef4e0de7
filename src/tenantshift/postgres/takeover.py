"""Decides from a server's stored state whether an agent may become its primary."""

from typing import Any

from psycopg.conninfo import conninfo_to_dict

from tenantshift.postgres.ledger_store import StoredIdentity, read_ledger
from tenantshift.postgres.server import APPLICATION_NAME
from tenantshift.postgres.session import Session
from tenantshift.protocol.errors import RefusedError
from tenantshift.protocol.membership import EMPTY_LOG_POSITION, LogPosition, ServerAssignment

MIN_MAJOR_VERSION = 15
GENERATIONS_PER_INCARNATION = 1_000_000
FAILURE_TIMEOUT_SECONDS = 2.5
_DEFAULT_PARAMETERS = {
    "dbname": "postgres",
    "connect_timeout": "3",
    "keepalives_idle": "5",
    "keepalives_interval": "2",
    "tcp_user_timeout": "10000",
}


def build_connection_parameters(connection_string: str, password: str | None) -> dict[str, Any]:
    """libpq tries each host of the string, and keeps the one that is not a standby."""
    return {
        **_DEFAULT_PARAMETERS,
        **conninfo_to_dict(connection_string, password=password),
        "target_session_attrs": "primary",
        "client_encoding": "UTF8",
    }


def check_server_support(session: Session) -> None:
    if session.major_version < MIN_MAJOR_VERSION:
        raise RefusedError(
            f"PostgreSQL {session.major_version} is not supported: use {MIN_MAJOR_VERSION} or newer"
        )
    if session.info.parameter_status("is_superuser") != "on":
        role = session.info.user
        raise RefusedError(f'the agent needs a superuser: ALTER ROLE "{role}" SUPERUSER')


def choose_generation(stored_generation: int, assignment: ServerAssignment) -> int:
    """An erased server must not reuse a number, which would admit a paused agent's sessions."""
    floor = (assignment.incarnation - 1) * GENERATIONS_PER_INCARNATION
    return max(stored_generation, floor + assignment.configuration.generation) + 1


async def is_generation_active(session: Session, generation: int) -> bool:
    """Whether its agent still reaches the server, although the other agent may not reach it."""
    return bool(
        await session.fetch_value(
            "SELECT true FROM pg_stat_activity "
            "WHERE application_name = %s AND query_start > now() - make_interval(secs => %s) "
            "AND datname = current_database() AND state = 'idle'",
            f"{APPLICATION_NAME} {generation}",
            FAILURE_TIMEOUT_SECONDS,
        )
    )


async def find_log_end(
    session: Session, stored: StoredIdentity | None, assignment: ServerAssignment
) -> LogPosition:
    """Return the stored position in the assigned incarnation. Never gives up another's copies."""
    if stored is None:
        return EMPTY_LOG_POSITION
    if stored.assignment.server == assignment.server:
        if stored.assignment.incarnation == assignment.incarnation:
            return stored.position
        ledger, _ = await read_ledger(session)
        if not ledger.state.copies:
            return EMPTY_LOG_POSITION
    raise build_ownership_error(session, stored)


def build_ownership_error(session: Session, stored: StoredIdentity) -> RefusedError:
    server, incarnation = stored.assignment.server, stored.assignment.incarnation
    return RefusedError(
        f"this PostgreSQL server belongs to server={server} incarnation={incarnation}. If that "
        f"one has left its fleet, run DROP SCHEMA tenantshift CASCADE in {session.info.dbname}"
    )
