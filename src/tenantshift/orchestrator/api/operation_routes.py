"""Routes for operations and moves."""

import asyncio

from tenantshift.orchestrator.admin.preflight import add_move_blockers, list_server_blockers
from tenantshift.orchestrator.api.context import AdminContext
from tenantshift.orchestrator.api.routes import HttpRouteTable
from tenantshift.protocol import admin
from tenantshift.protocol.errors import UnavailableError

SERVER_CHECK_TIMEOUT_SECONDS = 5.0

routes = HttpRouteTable()


@routes.add_route("GET", "/v1/operations")
async def list_operations(context: AdminContext) -> list[admin.OperationView]:
    """List open and recently finished operations."""
    return await context.get_services().operations.list_operations()


@routes.add_route("PUT", "/v1/operations/{operation_id}")
async def submit_operation(
    context: AdminContext, operation_id: admin.Identifier, body: admin.OperationSpec
) -> admin.OperationView:
    """Start an operation under an ID that the client chooses."""
    return await context.get_services().operations.submit_operation(operation_id, body)


@routes.add_route("GET", "/v1/operations/{operation_id}")
async def get_operation(
    context: AdminContext, operation_id: admin.Identifier, query: admin.WaitQuery
) -> admin.OperationView:
    """Get an operation, after waiting up to `wait_seconds` for it to finish."""
    return await context.get_services().operations.wait_for_operation(
        operation_id, query.wait_seconds
    )


@routes.add_route("POST", "/v1/operations/{operation_id}/{action}")
async def control_operation(
    context: AdminContext, operation_id: admin.Identifier, action: admin.ControlAction
) -> admin.OperationView:
    """Pause, resume or cancel an operation."""
    return await context.get_services().operations.control_operation(operation_id, action)


@routes.add_route("POST", "/v1/preview", is_read_only=True)
async def preview_operation(context: AdminContext, body: admin.OperationSpec) -> admin.PlanView:
    """Plan an operation without starting it."""
    services = context.get_services()
    plan = await services.operations.preview_operation(body)
    is_drain = isinstance(body, admin.DrainSpec | admin.RebuildSpec)
    return await add_move_blockers(services.core, plan, is_drain)


@routes.add_route("GET", "/v1/forecast-input")
async def get_forecast_input(
    context: AdminContext, query: admin.ForecastQuery
) -> admin.ForecastInput:
    """Get the rates that the region has measured, which `plan` uses."""
    return await context.get_services().operations.get_forecast_input(query.hook)


@routes.add_route("POST", "/v1/server-blockers", is_read_only=True)
async def check_servers(context: AdminContext, body: admin.OperationSpec) -> list[str]:
    """List what the servers of a drain or rebuild would block. Unlike a preview, this is fast."""
    services = context.get_services()
    try:
        async with asyncio.timeout(SERVER_CHECK_TIMEOUT_SECONDS):
            servers = await services.operations.select_servers(body)
            return await list_server_blockers(services.core, servers)
    except TimeoutError:
        raise UnavailableError("a server did not answer in time; try a dry run") from None


@routes.add_route("GET", "/v1/queued-moves")
async def list_queued_moves(context: AdminContext) -> list[admin.QueuedMoveView]:
    """List the moves that wait for admission, each with the limit that delays it."""
    return await context.get_services().operations.list_queued_moves()


@routes.add_route("GET", "/v1/moves")
async def list_moves(context: AdminContext, query: admin.MoveQuery) -> admin.MovePage:
    """List a page of moves."""
    return await context.get_services().moves.list_moves(query)


@routes.add_route("GET", "/v1/moves/{move_id}")
async def get_move(context: AdminContext, move_id: admin.Identifier) -> admin.MoveView:
    """Get a move and its timeline."""
    return await context.get_services().moves.get_move(move_id)


@routes.add_route("POST", "/v1/moves/{move_id}/{action}")
async def control_move(
    context: AdminContext, move_id: admin.Identifier, action: admin.ControlAction
) -> admin.MoveView:
    """Pause, resume or cancel a move."""
    return await context.get_services().moves.control_move(move_id, action)
