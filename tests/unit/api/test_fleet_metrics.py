"""The gauges of PostgreSQL servers and open operations."""

from datetime import UTC, datetime

import msgspec
import prometheus_client

from tenantshift.orchestrator.api.fleet_metrics import FleetCollector
from tenantshift.protocol import admin
from tenantshift.protocol.resources import StandbyCount

FINISH_TIME = datetime.fromtimestamp(1000, UTC)


def create_server(**fields):
    required = [field.name for field in msgspec.structs.fields(admin.ServerView) if field.required]
    defaults = dict.fromkeys(required, 0) | {"state": "active", "members": [], "in_sync": []}
    return admin.ServerView(**defaults | fields)


def create_operation(identifier, state):
    return admin.OperationView(
        id=identifier,
        region="eu",
        kind="rebalance",
        state=state,
        blocked_reason=None,
        spec=admin.RebalanceSpec(),
        created_at=FINISH_TIME,
        estimated_finish_at=FINISH_TIME,
        staged_move_count=7,
    )


def test_standbys_zones_and_progress_are_exported():
    servers = [
        create_server(name="db-0", standbys=StandbyCount(1, 2), zones=("a", "a", "b")),
        create_server(name="silent"),
    ]
    operations = [
        create_operation("open", admin.OperationState.RUNNING),
        create_operation("ended", admin.OperationState.SUCCEEDED),
    ]
    collector = FleetCollector(admin.RegionView(region="eu"), servers, operations)
    text = prometheus_client.generate_latest(collector).decode()

    assert {
        'tenantshift_server_live_standbys{region="eu",server="db-0"} 1.0',
        'tenantshift_server_required_standbys{region="eu",server="db-0"} 2.0',
        'tenantshift_server_instances{region="eu",server="db-0",zone="a"} 2.0',
        'tenantshift_operation_moves{count="staged",operation="open",region="eu"} 7.0',
        'tenantshift_operation_estimated_finish_timestamp_seconds{operation="open",region="eu"} '
        "1000.0",
    } <= set(text.splitlines())
    assert 'operation="ended"' not in text
    assert 'standbys{region="eu",server="silent"}' not in text
