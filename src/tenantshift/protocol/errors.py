"""Errors that cross process boundaries. The `code` identifies the class on the wire."""

import contextlib
from collections.abc import Iterator
from enum import StrEnum
from typing import ClassVar

_ERROR_TYPES: dict[str, type["TenantshiftError"]] = {}


class FailureCause(StrEnum):
    """What must change for a failed move to succeed."""

    TARGET = "target"  # other tenants would fail there too; another target would work
    SOURCE = "source"  # every move from this source would fail now
    STRATEGY = "strategy"  # the other strategy would work for this tenant
    TENANT = "tenant"  # this tenant would fail with any target and strategy


class TenantshiftError(Exception):
    """Base class. A subclass that sets its own `code` is raised as itself by a remote caller."""

    code: ClassVar[str] = "error"
    http_status: ClassVar[int] = 500
    retryable: ClassVar[bool] = False

    def __init__(self, *args: object, cause: FailureCause | None = None) -> None:
        """`cause` classifies a move that this error ends. It crosses RPC calls."""
        super().__init__(*args)
        self.cause = cause

    def __init_subclass__(cls) -> None:
        _ERROR_TYPES.setdefault(cls.code, cls)

    @property
    def wire_code(self) -> str:
        return f"{self.code}:{self.cause}" if self.cause else self.code


@contextlib.contextmanager
def attribute_errors(cause: FailureCause) -> Iterator[None]:
    """Set `cause` on an error of the block that has none."""
    try:
        yield
    except TenantshiftError as error:
        error.cause = error.cause or cause
        raise


def clear_tracebacks(error: BaseException | None) -> None:
    """Free the frames of a handled error, and the values in them, without a garbage collection.

    A frame that awaited a failed future refers to its own traceback through that future.
    """
    while error is not None and error.__traceback__ is not None:
        error.__traceback__, error = None, error.__context__


def build_error(wire_code: str, message: str) -> TenantshiftError:
    """Rebuild an error that a peer sent."""
    code, _, cause = wire_code.partition(":")
    error = _ERROR_TYPES.get(code, TenantshiftError)(message)
    error.cause = next((member for member in FailureCause if member == cause), None)
    return error


class OutcomeUnknownError(TenantshiftError):
    """The request may have been applied, or may still be applied later."""

    code = "outcome_unknown"
    http_status = 504


class UnavailableError(TenantshiftError):
    """The request was not applied, and the same request may succeed later."""

    code = "unavailable"
    http_status = 503
    retryable = True


class UnreachableError(UnavailableError):
    """The request was never sent, because no connection could be established."""


class PrimaryUnreachableError(UnreachableError):
    """This agent neither serves, nor reaches an agent that serves the latest known generation."""

    code = "primary_unreachable"


class OverloadedError(UnavailableError):
    """The request was refused to shed load. Repeating it at once would add to that load."""

    code = "overloaded"


class MoveWaitingError(UnavailableError):
    """A move waits for the condition in the message. Waiting does not count toward its timeout."""

    code = "move_waiting"


class CutoverBlockedError(MoveWaitingError):
    """The tenant's own sessions or writes prevent a short write pause. The import is kept."""

    code = "cutover_blocked"


class NotPrimaryError(UnavailableError):
    """This member is not the primary of its server. Another member may be."""

    code = "not_primary"


class RefusedError(TenantshiftError):
    """The request was not applied, and repeating it in the same state gives the same answer."""

    code = "conflict"
    http_status = 409


class InvalidRequestError(RefusedError):
    code = "invalid_request"
    http_status = 400


class UnauthorizedError(RefusedError):
    code = "unauthorized"
    http_status = 401


class ForbiddenError(UnauthorizedError):
    """The token is valid, but does not allow this request."""

    http_status = 403


class UnsupportedVersionError(RefusedError):
    """A peer's protocol version or a stored format version is not supported."""

    code = "unsupported_version"
    http_status = 400


class NotFoundError(RefusedError):
    code = "not_found"
    http_status = 404


class TenantNotFoundError(NotFoundError):
    """Only the catalog may raise this. A server without the copy raises `StaleEpochError`."""

    code = "tenant_not_found"


class RowNotFoundError(NotFoundError):
    code = "row_not_found"


class PreconditionFailedError(RefusedError):
    code = "precondition_failed"
    http_status = 412


class StaleRevisionError(PreconditionFailedError):
    """An admin request's `If-Match` predates another request for one of its subjects."""

    code = "stale_revision"


class PreconditionRequiredError(RefusedError):
    code = "precondition_required"
    http_status = 428


class StaleEpochError(RefusedError):
    """The server has no usable copy at the request's epoch, or the epoch is below its floor."""

    code = "stale_epoch"


class TransferInterruptedError(RefusedError):
    """A transfer has lost its volatile state. The move continues with a new transfer."""

    code = "transfer_interrupted"


class StaleIncarnationError(RefusedError):
    """The request names another server, or another incarnation of this one."""

    code = "stale_incarnation"


class CatalogMismatchError(RefusedError):
    """The command comes from a catalog other than the one that the server follows."""

    code = "catalog_mismatch"


class BudgetExceededError(RefusedError):
    """The request would exceed the server's file budget, byte budget or tenant limit."""

    code = "file_budget_exceeded"
    http_status = 507


class MoveLimitError(RefusedError):
    """All inbound or outbound move slots of the server are in use."""

    code = "move_limit_reached"


TRANSIENT_ERRORS = (UnavailableError, OutcomeUnknownError)
"""After one of these errors, an idempotent request should be sent again."""
