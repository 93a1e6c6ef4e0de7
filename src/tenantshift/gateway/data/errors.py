"""The errors with which the gateway ends a connection."""

from enum import StrEnum


class SqlState(StrEnum):
    CONNECTION_FAILURE = "08006"
    PROTOCOL_VIOLATION = "08P01"
    FEATURE_NOT_SUPPORTED = "0A000"
    INVALID_AUTHORIZATION = "28000"
    INVALID_PASSWORD = "28P01"
    UNKNOWN_DATABASE = "3D000"
    SERIALIZATION_FAILURE = "40001"  # Applications and frameworks repeat the transaction.
    INSUFFICIENT_PRIVILEGE = "42501"
    TOO_MANY_CONNECTIONS = "53300"
    LIMIT_EXCEEDED = "54000"
    NOT_IN_PREREQUISITE_STATE = "55000"
    QUERY_CANCELED = "57014"
    ADMIN_SHUTDOWN = "57P01"
    CANNOT_CONNECT_NOW = "57P03"  # libpq tries the next host of its URL.


class FatalError(Exception):
    """An error that a client receives before its connection is closed."""

    def __init__(self, sqlstate: str, message: str) -> None:
        super().__init__(message)
        self.sqlstate = sqlstate


class ProtocolError(FatalError):
    """A peer has sent a malformed or unexpected message."""

    def __init__(self, message: str) -> None:
        super().__init__(SqlState.PROTOCOL_VIOLATION, message)


class TerminationError(FatalError):
    """A server has ended a backend. Its shutdown and `pg_terminate_backend` look the same."""


class BackendError(FatalError):
    """A server has failed a login or one of the gateway's own statements."""
