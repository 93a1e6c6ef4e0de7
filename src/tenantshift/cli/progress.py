"""A progress bar on standard error that is also readable in a log file."""

import shutil
import sys
import time
from typing import Self

import typer

BAR_WIDTH = 24
LOG_INTERVAL_SECONDS = 2.0
_ERASE_LINE = "\r\x1b[K"


class ProgressBar:
    """Redraws one line on a terminal. Elsewhere it prints a new line at intervals."""

    def __init__(self, unit: str) -> None:
        self._unit = unit
        self._is_terminal = sys.stderr.isatty()
        self._line = self._logged_line = ""
        self._next_log_time = time.monotonic() + LOG_INTERVAL_SECONDS / 4

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_exception: object) -> None:
        if self._line != self._logged_line:
            self.print_line(self._line)

    def set_progress(self, completed: int, total: int, detail: str = "") -> None:
        total = max(total, completed)
        if not (total or detail):
            return
        bar = ("█" * (BAR_WIDTH * completed // max(total, 1))).ljust(BAR_WIDTH, "░")
        self._line = f"{bar} {completed:,}/{total:,} {self._unit}  {detail}".rstrip()
        if self._is_terminal:
            width = shutil.get_terminal_size().columns - 1
            typer.echo(_ERASE_LINE + self._line[:width], nl=False, err=True)
        elif self._line != self._logged_line and time.monotonic() >= self._next_log_time:
            self.print_line(self._line)
            self._logged_line = self._line
            self._next_log_time = time.monotonic() + LOG_INTERVAL_SECONDS

    def print_line(self, text: str) -> None:
        """Print a line that stays above the bar."""
        typer.echo((_ERASE_LINE if self._is_terminal else "") + text, err=True)
