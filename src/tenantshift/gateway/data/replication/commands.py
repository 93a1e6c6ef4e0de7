"""Classifies the queries of a replication connection, as a WAL sender's scanner does."""

import re
from typing import NamedTuple

from tenantshift.gateway.data.errors import FatalError, SqlState

_FIRST_WORD = re.compile(rb"\s*([A-Z_]+)")
_SLOT = rb'(?:"([a-z0-9_]+)"\s*|([A-Za-z_]\w*)\s+)'
_START = re.compile(
    rb"\s*START_REPLICATION\s+SLOT\s*%sLOGICAL\s+([0-9A-Fa-f]{1,8}/[0-9A-Fa-f]{1,8})(?!\w)(.*)"
    % _SLOT,
    re.DOTALL,
)
_CREATE = re.compile(rb"\s*CREATE_REPLICATION_SLOT\s*%s(?:TEMPORARY\s+)?LOGICAL\b" % _SLOT)
_SETTING = re.compile(rb"\s*(?:(?:RE)?SET\s|SELECT\s+(?:pg_catalog\.)?set_config\s*\()", re.I)
_PHYSICAL_COMMANDS = (
    b"BASE_BACKUP",
    b"TIMELINE_HISTORY",
    b"UPLOAD_MANIFEST",
    b"READ_REPLICATION_SLOT",
)


class StartCommand(NamedTuple):
    slot: bytes
    lsn: int
    options: bytes

    def format_query(self, lsn: int) -> bytes:
        return b'START_REPLICATION SLOT "%s" LOGICAL %s%s' % (
            self.slot,
            format_lsn(lsn),
            self.options,
        )


def parse_lsn(text: bytes) -> int:
    high, low = text.split(b"/")
    return int(high, 16) << 32 | int(low, 16)


def format_lsn(lsn: int) -> bytes:
    return b"%X/%X" % divmod(lsn, 1 << 32)


def _read_command_name(query: bytes) -> bytes:
    match = _FIRST_WORD.match(query)
    return match[1] if match else b""


def parse_start_command(query: bytes) -> StartCommand | None:
    """Return None for another query. Refuse physical replication, which reads other tenants."""
    name = _read_command_name(query)
    if start := _START.fullmatch(query):
        return StartCommand(start[1] or start[2].lower(), parse_lsn(start[3]), start[4])
    is_other_slot = name == b"CREATE_REPLICATION_SLOT" and not _CREATE.match(query)
    if is_other_slot or name in (b"START_REPLICATION", *_PHYSICAL_COMMANDS):
        message = f"the gateway supports only logical replication, and not this {name.decode()}"
        raise FatalError(SqlState.FEATURE_NOT_SUPPORTED, message)
    return None


def find_lsn_column(query: bytes) -> int | None:
    """Return the index of the result's column that is a WAL position."""
    return {b"IDENTIFY_SYSTEM": 2, b"CREATE_REPLICATION_SLOT": 1}.get(_read_command_name(query))


def is_setting_change(query: bytes) -> bool:
    return _SETTING.match(query) is not None
