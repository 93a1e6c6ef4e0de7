"""What a gateway asks an agent before and after it delivers a cancel request."""

from tenantshift.protocol.commands import ServerRequest

CANCELLATION_TIMEOUT_SECONDS = 5.0


class ConfirmCancellation(ServerRequest[None], frozen=True):
    """Reply once the synchronous standbys have all that the backend has committed.

    If it `is_signalled`, it must also be unable to abandon a later wait for them. Fails on any
    other primary than the named one.
    """

    backend_pid: int
    host: str
    port: int
    timeline: int
    is_signalled: bool
