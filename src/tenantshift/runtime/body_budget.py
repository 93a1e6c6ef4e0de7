"""Bounds the memory that the HTTP bodies of one process occupy."""

import contextlib
from collections.abc import Hashable, Iterator

from tenantshift.protocol.errors import OverloadedError


class BodyBudget:
    """An owner may hold as many bytes as remain free, so large owners are refused first."""

    def __init__(self, limit_bytes: int) -> None:
        self._limit_bytes = limit_bytes
        self.total_bytes = 0
        self.is_half_full = False  # Until then, an empty body is always accepted.
        self._owned_bytes: dict[Hashable, int] = {}

    def check_capacity(self, owner: Hashable, size_bytes: int) -> None:
        if self._owned_bytes.get(owner, 0) + size_bytes > self._limit_bytes - self.total_bytes:
            raise OverloadedError(
                f"this process is overloaded: its HTTP bodies occupy {self.total_bytes} bytes of "
                f"limit={self._limit_bytes}"
            )

    def add_bytes(self, owner: Hashable, size_bytes: int) -> None:
        """A negative `size_bytes` releases them."""
        self.total_bytes += size_bytes
        self.is_half_full = 2 * self.total_bytes > self._limit_bytes
        if owned_bytes := self._owned_bytes.pop(owner, 0) + size_bytes:
            self._owned_bytes[owner] = owned_bytes

    @contextlib.contextmanager
    def reserve_bytes(self, owner: Hashable, size_bytes: int) -> Iterator[None]:
        self.check_capacity(owner, size_bytes)
        self.add_bytes(owner, size_bytes)
        try:
            yield
        finally:
            self.add_bytes(owner, -size_bytes)
