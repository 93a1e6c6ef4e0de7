import msgspec
import pytest

from tenantshift.verification.checks.violation import Promise
from tenantshift.verification.history import (
    CopySample,
    DiskSample,
    MoveResult,
    Origin,
    Outcome,
    ServerReport,
    ServerSample,
)
from tests.unit.verification.builders import (
    create_insert,
    create_move,
    create_read,
    create_write,
    find_broken_promises,
)

ON_SOURCE = create_insert(0, 1, "db-0", epoch=1, lsn=1)
ON_TARGET = create_insert(2, 3, "db-1", epoch=2, lsn=2)


def create_server_sample(name, **overrides):
    report = ServerReport(name, 0, 100, 0, 8, 0, 8, 0, 10)
    return ServerSample(msgspec.structs.replace(report, **overrides), 0)


def create_move_records(tenant, started_at):
    return [
        CopySample("db-1", tenant, 2, started_at),
        create_insert(started_at + 2, started_at + 3, "db-0", 1, 1, tenant=tenant),
        create_insert(started_at + 4, started_at + 5, "db-1", 2, 2, tenant=tenant),
        MoveResult(create_move(tenant=tenant)),
    ]


INVALID_HISTORIES = {
    Promise.SINGLE_WRITER: {
        "one epoch on two servers": [ON_SOURCE, create_insert(2, 3, "db-1", epoch=1, lsn=2)],
        "one LSN twice": [ON_SOURCE, create_insert(0, 3, "db-1", epoch=2, lsn=1)],
        "one write count twice": [ON_SOURCE, create_insert(2, 3, "db-1", epoch=2, lsn=2**32 + 1)],
        "overlapping copies": [ON_TARGET, create_insert(2, 3, "db-0", epoch=1, lsn=3)],
        "LSN decreases": [ON_TARGET, create_insert(4, 5, "db-1", epoch=2, lsn=1)],
        "old copy serves a read": [
            ON_SOURCE,
            ON_TARGET,
            create_read(ON_SOURCE.value, 4, 5, key=ON_SOURCE.key, server="db-0", epoch=1),
        ],
        "old copy answers a probe": [create_read(None, 0, 1, origin=Origin.OLD_COPY_PROBE)],
    },
    Promise.TERMINATION: {
        "open move": [MoveResult(create_move("handed_off"))],
        "rolled back after the target answered": [
            ON_TARGET,
            MoveResult(create_move("rolled_back")),
        ],
        "succeeded but live on the source": [
            create_insert(0, 1, "db-0", epoch=1, lsn=1, origin=Origin.FINAL_CHECK),
            MoveResult(create_move()),
        ],
        "live nowhere": [
            create_write("a", 0, 1, origin=Origin.FINAL_CHECK, outcome=Outcome.REFUSED)
        ],
        "write held for 181 s": [create_write("a", 0, 181)],
        "one row blocked for 181 s": [
            create_write("a", 0, 1, outcome=Outcome.REFUSED),
            create_write("b", 2, 3, key="other"),
            create_write("c", 181, 182, outcome=Outcome.REFUSED, due_at=0),
        ],
        "only the gateway blocked for 181 s": [
            create_write("a", 0, 181, origin=Origin.POOLED_SQL),
            create_write("b", 2, 3, key="other"),
        ],
        "writes refused for 181 s": [
            create_write("a", 0, 1, outcome=Outcome.REFUSED),
            create_write("b", 180, 181, outcome=Outcome.REFUSED),
        ],
    },
    Promise.DURABILITY: {
        "unreadable row": [
            create_read(None, 0, 1, origin=Origin.FINAL_CHECK, outcome=Outcome.REFUSED)
        ],
    },
    Promise.INTERFACE: {"invalid response": [create_read(None, 0, 1, outcome=Outcome.INVALID)]},
    Promise.LIMITS: {
        "inodes on disk": [create_server_sample("db-0"), DiskSample("db-0", "db-0-0", 101, 0)],
        "reported files": [create_server_sample("db-0", file_count=101)],
        "reported tenants": [create_server_sample("db-0", tenant_count=11)],
        "reported inbound moves": [create_server_sample("db-0", inbound_move_count=9)],
        "reported outbound moves": [create_server_sample("db-0", outbound_move_count=9)],
        "inbound copies on disk": [
            create_server_sample("db-1", max_inbound_moves=1),
            *create_move_records("acme", 0),
            *create_move_records("globex", 1),
        ],
        "outbound copies on disk": [
            create_server_sample("db-0", max_outbound_moves=1),
            *create_move_records("acme", 0),
            *create_move_records("globex", 1),
        ],
    },
}


@pytest.mark.parametrize(
    ("promise", "name"),
    [(promise, name) for promise, histories in INVALID_HISTORIES.items() for name in histories],
)
def test_invalid_history_breaks_exactly_its_promise(promise, name):
    assert find_broken_promises(*INVALID_HISTORIES[promise][name]) == {promise}


def test_consecutive_moves_at_every_limit_pass():
    assert not find_broken_promises(
        create_server_sample("db-0", max_outbound_moves=1, outbound_move_count=1),
        create_server_sample("db-1", max_inbound_moves=1, inbound_move_count=1),
        DiskSample("db-1", "db-1-0", 100, 0),
        *create_move_records("acme", 0),
        *create_move_records("globex", 10),
    )


def test_outage_ends_at_the_first_successful_retry():
    assert not find_broken_promises(
        create_write("a", 0, 1, outcome=Outcome.REFUSED),
        create_write("not-retried", 5, 6, outcome=Outcome.REFUSED),
        create_write("b", 178, 179, due_at=0),
        create_write("c", 900, 901),
    )


def test_final_check_may_succeed_on_a_retry():
    assert not find_broken_promises(
        create_read(None, 0, 1, origin=Origin.FINAL_CHECK, outcome=Outcome.REFUSED),
        create_read(None, 2, 3, origin=Origin.FINAL_CHECK, due_at=0),
    )
