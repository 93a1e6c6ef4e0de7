"""The settings that a server reports to a client, and that follow it to another backend."""

import functools
import re
from collections.abc import Mapping

from tenantshift.gateway.data.messages import build_parameter_status

_CARRIED_NAMES = frozenset(
    (
        b"application_name",
        b"client_encoding",
        b"DateStyle",
        b"default_transaction_read_only",
        b"IntervalStyle",
        b"standard_conforming_strings",
        b"TimeZone",
    )
)


@functools.lru_cache(maxsize=1024)
def _build_assignment(item: tuple[bytes, bytes]) -> bytes:
    return b"SET %s TO %s;" % (item[0], _quote_value(item[1]))


def _quote_value(value: bytes) -> bytes:
    """Return a literal that means the same in every encoding and with every setting."""
    printable = re.sub(rb"[^ -~]", b"?", value)  # as PostgreSQL does for `application_name`
    return b"E'%s'" % re.sub(rb"['\\]", lambda match: b"\\x%02x" % match[0][0], printable)


class SessionParameters:
    def __init__(self) -> None:
        self._reported: dict[bytes, bytes] = {}
        self._changes: dict[bytes, bytes] = {}  # since the startup packet of the backend

    def record_change(self, name: bytes, value: bytes) -> None:
        self._reported[name] = value
        if name in _CARRIED_NAMES:
            self._changes[name] = value

    def request_value(self, name: bytes, value: bytes) -> None:
        """Set a parameter that the backend's startup packet lacks."""
        self._changes[name] = value

    def build_statements(self, actual: Mapping[bytes, bytes]) -> bytes:
        """Return the SQL that gives the client's values to a backend that has `actual`."""
        changes = self._changes.items()
        return b"".join([_build_assignment(item) for item in changes if item not in actual.items()])

    def report_differences(self, actual: Mapping[bytes, bytes]) -> bytes:
        """Return the messages that tell the client the values in `actual` that it does not know."""
        if actual == self._reported:
            return b""
        differences = actual.items() - self._reported.items()
        self._reported.update(differences)
        return b"".join(build_parameter_status(*item) for item in sorted(differences))
