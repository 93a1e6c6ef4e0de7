"""Decides whether a rebuild erases a server's disks, so that it need not delete retired copies."""

from tenantshift.catalog.records import ServerRecord
from tenantshift.orchestrator.core.context import OrchestratorCore
from tenantshift.orchestrator.core.operation_records import OPERATIONS
from tenantshift.protocol.admin import RebuildSpec
from tenantshift.protocol.drivers import DRIVERS
from tenantshift.protocol.types import ServerState


def is_erased_by(core: OrchestratorCore, server: ServerRecord, hook: str | None) -> bool:
    """A stand-in member erases its own data directory in each new incarnation."""
    is_always_erased = DRIVERS[server.driver].is_erased_by_every_conversion
    return is_always_erased or hook in core.settings.erasing_hooks


def find_erasure_revision(core: OrchestratorCore, name: str) -> int:
    """Return the version of the server's record if an erasing rebuild drains it, or else 0."""
    server = core.fleet.get_server(name)
    if server.state is not ServerState.DRAINING or server.operation_id is None:
        return 0
    operation = core.catalog.mirror.get_record(OPERATIONS[server.operation_id])
    spec = operation.spec if operation else None
    is_erased = isinstance(spec, RebuildSpec) and is_erased_by(core, server, spec.hook)
    return server.version if is_erased else 0
