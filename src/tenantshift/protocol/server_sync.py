"""Commands for a PostgreSQL server that stages copies without syncing its writes."""

from tenantshift.protocol.commands import Command


class EnterUnsynced(Command[bool], frozen=True):
    """Refuse everything irreplaceable from now on, and optionally turn `fsync` off.

    The reply is False if the server has already left that state in this incarnation.
    """

    may_disable_fsync: bool = False
    """Other servers have stored the deletions that this ledger knows."""
    is_reproducible: bool = False
    """The operation's hook has created the installation, and would create its roles again."""


class MakeDurable(Command[bool], frozen=True):
    """Sync every instance, and accept tenants again. The reply says whether that has finished."""

    wait_seconds: float
