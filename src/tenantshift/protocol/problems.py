"""Conditions that `status`, the admin API and the alert rules show to an operator."""

from msgspec import Struct

ASYNCHRONOUS_COMMITS = "asynchronous_commits"
HANDOFF_UNKNOWN = "handoff_unknown"
MOVE_STALLED = "move_stalled"
STANDBY_MISSING = "standby_missing"


class Problem(Struct, frozen=True, kw_only=True, omit_defaults=True):
    """A condition that holds now. Its reporter stops listing it when it ends."""

    kind: str  # a snake_case constant such as `disk_full`; it is a Prometheus label
    message: str  # names the server, tenant or move, and the values
    next_step: str  # what the operator should do, as an imperative clause
    server: str | None = None  # filled in for the problems that a server reports
    subject: str | None = None  # the tenant, move, operation or address, if there is one
    is_critical: bool = False  # requests fail, or acknowledged data is at risk
    blocks_imports: bool = False  # no move to `server` starts while this lasts
