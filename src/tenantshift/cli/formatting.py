"""Formats values and tables as text. Colors are dropped unless the output is a terminal."""

import os
import re
from collections.abc import Iterable, Mapping, Sequence
from datetime import UTC, datetime

import typer

ABSENT = "-"
_STATE_COLORS = {
    **dict.fromkeys(["active", "healthy", "succeeded", "ok"], "green"),
    **dict.fromkeys(["cordoned", "drained", "degraded", "blocked", "paused"], "yellow"),
    **dict.fromkeys(["quarantined", "unhealthy", "failed", "aborted", "rolled_back"], "red"),
}


def format_state(state: str) -> str:
    return state if os.getenv("NO_COLOR") else typer.style(state, _STATE_COLORS.get(state, "cyan"))


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}" + ("" if count == 1 else "es" if noun.endswith(("s", "ch")) else "s")


def format_bytes(size_bytes: float | None) -> str:
    if size_bytes is None:
        return "unknown size"
    for unit in ("B", "KiB", "MiB", "GiB", "TiB"):
        if size_bytes < 1024:
            return f"{size_bytes:.{0 if unit == 'B' else 1}f} {unit}"
        size_bytes /= 1024
    return f"{size_bytes:.1f} PiB"


def format_duration(seconds: float) -> str:
    if seconds < 1:
        return f"{max(seconds, 0) * 1000:.{1 if seconds < 0.1 else 0}f} ms"
    if seconds < 60:
        return f"{seconds:.1f} s"
    minutes, seconds = divmod(int(seconds), 60)
    hours, minutes = divmod(minutes, 60)
    days, hours = divmod(hours, 24)
    if days:
        return f"{days} d {hours} h"
    return f"{hours} h {minutes} min" if hours else f"{minutes} min {seconds} s"


def format_milliseconds(milliseconds: float | None) -> str:
    return ABSENT if milliseconds is None else format_duration(milliseconds / 1000)


def format_elapsed(start: datetime, end: datetime | None) -> str:
    return format_duration(((end or datetime.now(UTC)) - start).total_seconds())


def format_time(time: datetime) -> str:
    return time.astimezone().strftime("%Y-%m-%d %H:%M:%S")


def format_labels(labels: Mapping[str, str]) -> str:
    return ",".join(f"{key}={value}" for key, value in sorted(labels.items()))


def format_names(names: Sequence[str], max_count: int = 5) -> str:
    omitted = f" and {len(names) - max_count:,} more" if len(names) > max_count else ""
    return ", ".join(names[:max_count]) + omitted


def get_natural_sort_key(name: str) -> str:
    """Sorts db-2 before db-10."""
    return re.sub(r"\d+", lambda digits: digits[0].zfill(20), name)


def format_table(rows: Iterable[Mapping[str, object]], empty_text: str) -> str:
    """Align `rows` under their keys. A column without any value is omitted."""
    cells = [{key: _format_cell(value) for key, value in row.items()} for row in rows]
    if not cells:
        return empty_text
    headers = [header for header in cells[0] if any(row[header] != ABSENT for row in cells)]
    return _align_columns([headers, *([row[header] for header in headers] for row in cells)])


def format_fields(fields: Mapping[str, object]) -> str:
    """Return one `Name: value` line for each field that has a value."""
    lines = [[f"{name}:", _format_cell(value)] for name, value in fields.items()]
    return _align_columns([line for line in lines if line[1] != ABSENT])


def join_sections(*sections: str) -> str:
    return "\n\n".join(filter(None, sections))


def _format_cell(value: object) -> str:
    if value is None or value == "":
        return ABSENT
    return f"{value:,}" if isinstance(value, int) else str(value)


def _align_columns(lines: list[list[str]]) -> str:
    lengths = [[len(re.sub(r"\x1b\[\d+m", "", cell)) for cell in line] for line in lines]
    widths = [max(column) for column in zip(*lengths, strict=True)]
    return "\n".join(
        "  ".join(
            cell + " " * (width - length)
            for cell, length, width in zip(line, line_lengths, widths, strict=True)
        ).rstrip()
        for line, line_lengths in zip(lines, lengths, strict=True)
    )
