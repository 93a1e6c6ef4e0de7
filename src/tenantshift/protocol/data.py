"""Row requests from routers to the members of a stand-in server."""

from enum import IntEnum

from msgspec import Struct

from tenantshift.protocol.errors import InvalidRequestError
from tenantshift.protocol.names import validate_name
from tenantshift.protocol.network import Request
from tenantshift.protocol.types import LogPosition, Redirect, ServerEndpoint

MAX_KEY_BYTES = 1024
MAX_VALUE_BYTES = 1024 * 1024
DEFAULT_TIMEOUT_SECONDS = 4.5


class RowOperation(IntEnum):
    GET = 0
    PUT = 1
    DELETE = 2


class Precondition(Struct, frozen=True, array_like=True, gc=False):
    """The row must exist, at one of `row_lsns` unless that is `None`; or it must not exist."""

    exists: bool
    row_lsns: tuple[int, ...] | None = None

    def is_satisfied(self, row_lsn: int | None) -> bool:
        """`row_lsn` is the LSN of the row's last write, or `None` if the row is absent."""
        if row_lsn is None:
            return not self.exists
        return self.exists and (self.row_lsns is None or row_lsn in self.row_lsns)


class RowResult(Struct, frozen=True, gc=False, tag=True, omit_defaults=True):
    server: str
    epoch: int
    lsn: int  # the tenant's LSN at the request's position in the log
    row_lsn: int | None  # the LSN of the row's last write, which is its ETag; None after DELETE
    value: bytes = b""  # GET only
    move_target: ServerEndpoint | None = None  # of a running move; routers connect to it early
    position: tuple[int, LogPosition] | None = None
    """Of a write on a server with one member: its incarnation, and a position that includes it."""


class RowRequest(Request[RowResult | Redirect], frozen=True, array_like=True):
    """One linearizable operation on the copy `(tenant, epoch)`.

    Raises `StaleEpochError` if the server has neither that copy nor a redirect from it,
    `PreconditionFailedError`, `RowNotFoundError` (GET or DELETE), `BudgetExceededError`,
    `NotPrimaryError` or `UnavailableError`, and then is never applied. Once a write is in the log,
    its only possible error is `OutcomeUnknownError`.
    """

    allows_data_token = True

    operation: RowOperation
    tenant: str
    table: str
    key: bytes
    value: bytes = b""
    precondition: Precondition | None = None  # writes only
    epoch: int = 0
    token: bytes = b""  # the handoff token, which activates a prepared copy
    timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS  # what remains; it only limits waiting

    def validate(self) -> None:
        """Raise `InvalidRequestError` unless the names and sizes are within their limits."""
        validate_name("tenant", self.tenant)
        validate_name("table", self.table)
        if not 0 < len(self.key) <= MAX_KEY_BYTES:
            raise InvalidRequestError(f"key has {len(self.key)} bytes; use 1 to {MAX_KEY_BYTES}")
        if len(self.value) > MAX_VALUE_BYTES:
            raise InvalidRequestError(
                f"value has {len(self.value)} bytes; the limit is {MAX_VALUE_BYTES}"
            )


class ProbePrimary(Request[tuple[int, int]], frozen=True):
    """The member replies at once with its `(incarnation, generation)`, without any commit.

    Raises `NotPrimaryError` unless the member acts as the primary of `server`.
    """

    allows_data_token = True

    server: str
