"""PostgreSQL's text formats of WAL positions, and of a standby's upstream."""

from psycopg.conninfo import conninfo_to_dict


def parse_upstream(conninfo: str) -> str:
    """Return the address in a `primary_conninfo`, or an empty string."""
    return conninfo and "{host}:{port}".format_map(conninfo_to_dict(conninfo))


def parse_lsn(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def format_lsn(lsn: int) -> str:
    return f"{lsn >> 32:X}/{lsn & 0xFFFFFFFF:X}"


def parse_history(text: str) -> dict[int, int]:
    """Return the LSN at which each ancestor in a timeline's history file ended."""
    rows = (line.split() for line in text.splitlines() if line[:1].isdigit())
    return {int(row[0]): parse_lsn(row[1]) for row in rows}
