"""PostgreSQL's text formats of WAL positions."""


def parse_lsn(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def format_lsn(lsn: int) -> str:
    return f"{lsn >> 32:X}/{lsn & 0xFFFFFFFF:X}"


def parse_history(text: str) -> dict[int, int]:
    """Return the LSN at which each ancestor in a timeline's history file ended."""
    rows = (line.split() for line in text.splitlines() if line[:1].isdigit())
    return {int(row[0]): parse_lsn(row[1]) for row in rows}
