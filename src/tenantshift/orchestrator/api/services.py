"""The interfaces through which the admin API reads and changes a region.

Every method is idempotent, because a client repeats a request on another orchestrator after a
timeout. Methods report failures by raising the errors of `protocol.errors`.
"""

from typing import Protocol

from tenantshift.orchestrator.core import Core
from tenantshift.protocol import admin


class ServerAdmin(Protocol):
    async def list_servers(self) -> list[admin.ServerView]: ...

    async def get_server(self, name: str) -> admin.ServerView: ...

    async def add_server(self, spec: admin.ServerSpec) -> admin.ServerView:
        """Register a server. An existing server is returned unchanged."""

    async def update_server(
        self, name: str, update: admin.ServerUpdate, attempt: admin.RequestAttempt
    ) -> admin.ServerView: ...

    async def remove_server(self, name: str) -> None: ...

    async def cordon_servers(
        self, names: list[str], attempt: admin.RequestAttempt
    ) -> list[admin.ServerView]: ...

    async def uncordon_servers(
        self, names: list[str], attempt: admin.RequestAttempt
    ) -> list[admin.ServerView]: ...


class TenantAdmin(Protocol):
    async def list_tenants(self, query: admin.TenantQuery) -> admin.TenantPage: ...

    async def get_tenant(self, name: str) -> admin.TenantView: ...

    async def create_tenants(self, specs: list[admin.TenantSpec]) -> admin.TenantBatchResult:
        """Return when each tenant accepts writes or has failed."""

    async def update_tenant(self, name: str, update: admin.TenantUpdate) -> admin.TenantView: ...

    async def delete_tenant(
        self, name: str, *, epoch: int | None, keep_data: bool = False
    ) -> None: ...


class MoveAdmin(Protocol):
    async def list_moves(self, query: admin.MoveQuery) -> admin.MovePage: ...

    async def get_move(self, move_id: str) -> admin.MoveView: ...

    async def control_move(self, move_id: str, action: admin.ControlAction) -> admin.MoveView: ...


class RegionAdmin(Protocol):
    async def get_region(self) -> admin.RegionView: ...

    async def update_region(
        self, update: admin.RegionUpdate, attempt: admin.RequestAttempt
    ) -> admin.RegionView: ...

    async def run_audit(self) -> admin.AuditView: ...


class OperationAdmin(Protocol):
    async def list_operations(self) -> list[admin.OperationView]: ...

    async def wait_for_operation(
        self, operation_id: str, timeout_seconds: float
    ) -> admin.OperationView:
        """Return the operation as soon as it is final, or else after `timeout_seconds`."""

    async def list_queued_moves(self) -> list[admin.QueuedMoveView]: ...

    async def submit_operation(
        self, operation_id: str, spec: admin.OperationSpec
    ) -> admin.OperationView:
        """Create the operation. The client chooses `operation_id`, so a retry creates nothing."""

    async def preview_operation(self, spec: admin.OperationSpec) -> admin.PlanView: ...

    async def control_operation(
        self, operation_id: str, action: admin.ControlAction, attempt: admin.RequestAttempt
    ) -> admin.OperationView: ...


class AdminServices(Protocol):
    """The services of one catalog session."""

    @property
    def core(self) -> Core: ...

    @property
    def servers(self) -> ServerAdmin: ...

    @property
    def tenants(self) -> TenantAdmin: ...

    @property
    def moves(self) -> MoveAdmin: ...

    @property
    def region_admin(self) -> RegionAdmin: ...

    @property
    def operations(self) -> OperationAdmin: ...
