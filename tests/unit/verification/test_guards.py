import math

import pytest

from tenantshift.verification.guards import summarize_durations
from tenantshift.verification.history import History, MoveInterval, Origin, Outcome
from tenantshift.verification.report import build_report
from tests.unit.verification.builders import create_insert, create_move, create_write

MOVE_INTERVAL = MoveInterval(create_move(), first_seen_at=10, last_seen_at=20)


def create_probe(due_at, completed_at, epoch):
    return create_insert(
        due_at, completed_at, f"db-{epoch - 1}", epoch, 0, origin=Origin.PAUSE_PROBE
    )


def create_load(tenant, started_at, latency_seconds):
    due_times = [started_at + index / 100 for index in range(300)]
    return [
        create_insert(due_at, due_at + latency_seconds, "db-0", 1, 0, tenant=tenant)
        for due_at in due_times
    ]


def test_percentiles_use_the_nearest_rank():
    distribution = summarize_durations(range(1, 201))
    assert (distribution.p50_ms, distribution.p99_ms, distribution.max_ms) == (1e5, 1.98e5, 2e5)


def test_write_pause_is_the_longest_write_around_the_cutover():
    long_before_cutover = create_probe(11, 11.9, epoch=1)
    probes = [
        create_probe(14.9, 14.91, 1),
        create_probe(15, 15.04, 2),
        create_probe(15.1, 15.11, 2),
    ]
    report = build_report(History([MOVE_INTERVAL, long_before_cutover, *probes]))
    assert report.write_pauses["dump"].max_ms == pytest.approx(40)
    assert report.min_goodput == 1


def test_move_whose_cutover_the_probe_missed_has_no_write_pause():
    assert build_report(History([MOVE_INTERVAL, create_probe(15, 15.001, 2)])).write_pauses == {}


def test_refused_and_late_writes_lower_goodput():
    refused = create_write("a", 12, 12.1, outcome=Outcome.REFUSED)
    late = create_write("b", 13, 19)
    probes = [create_probe(14.9, 14.91, 1), create_probe(15, 15.04, 2)]
    assert build_report(History([MOVE_INTERVAL, refused, late, *probes])).min_goodput == 0.5


def test_stationary_latency_excludes_the_moving_tenant():
    load = [*create_load("globex", 0, 0.002), *create_load("globex", 11, 0.006)]
    report = build_report(History([MOVE_INTERVAL, *load, *create_load("acme", 11, 1.0)]))
    assert report.worst_server_latency.p99_ratio == pytest.approx(3)


def test_error_counts_as_infinite_latency():
    history = History([create_write("a", 0, 0.001, outcome=Outcome.REFUSED)])
    assert build_report(history).latency.max_ms == math.inf
