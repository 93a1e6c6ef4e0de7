"""Builds small histories. Times are in seconds."""

from tenantshift.verification.history import History, Method, Move, Operation, Origin, Outcome
from tenantshift.verification.report import build_report


def create_operation(method, value, sent_at, completed_at, **overrides):
    fields = {
        "origin": Origin.LOAD,
        "tenant": "acme",
        "table": "items",
        "key": "k",
        "due_at": sent_at,
        "outcome": Outcome.SUCCEEDED,
    }
    return Operation(
        method=method, value=value, sent_at=sent_at, completed_at=completed_at, **fields | overrides
    )


def create_write(value, sent_at, completed_at, **overrides):
    return create_operation(Method.PUT, value, sent_at, completed_at, **overrides)


def create_read(value, sent_at, completed_at, **overrides):
    return create_operation(Method.GET, value, sent_at, completed_at, **overrides)


def create_delete(sent_at, completed_at, **overrides):
    return create_operation(Method.DELETE, None, sent_at, completed_at, **overrides)


def create_insert(sent_at, completed_at, server, epoch, lsn, **overrides):
    """A write to a row of its own, so that only the checks across rows apply."""
    key = f"{sent_at}-{server}-{lsn}"
    return create_write(
        key, sent_at, completed_at, key=key, server=server, epoch=epoch, lsn=lsn, **overrides
    )


def create_move(phase="succeeded", tenant="acme"):
    return Move(f"{tenant}.2", tenant, "db-0", "db-1", 2, "dump", phase)


def find_broken_promises(*records):
    return {violation.promise for violation in build_report(History(records)).violations}
