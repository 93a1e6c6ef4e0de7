"""Further failures while a server under Patroni recovers from the first."""

import contextlib
import random
import signal
import subprocess
import time
from functools import partial

import psutil
import pytest

from tenantshift.verification.polling import wait_until
from tests.postgres.support.connections import (
    connect_to_instance,
    fetch_value,
    is_primary_instance,
    promote_standby,
    wait_for_standbys,
)
from tests.postgres.support.gateways import pause_processes
from tests.postgres.support.patroni import (
    build_etcd_key,
    expire_leader_lock,
    find_patroni,
    find_postmaster,
    send_etcd_request,
)
from tests.postgres.support.replicated_server import (
    assert_instances_have_rows,
    crash_instances,
    crash_with_unsent_wal,
    create_server,
    create_tenant,
    execute_when_available,
    get_instances,
    insert_row,
    stop_with_unsent_wal,
    watch_log,
)
from tests.postgres.support.writers import check_writers


@pytest.mark.parametrize("is_etcd_old", [False, True])
def test_resumed_primary_does_not_undo_a_promotion(create_cluster, is_etcd_old):
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    old_primary, *standbys = get_instances(cluster)
    with old_primary.keep_paused():
        new_primary = promote_standby(cluster, old_primary)
        find_patroni(new_primary).suspend()  # before it records the new timeline
        with connect_to_instance(cluster, new_primary) as connection:
            connection.execute("CREATE ROLE marker")
        crash_instances(*standbys)
        expire_leader_lock(cluster, new_primary)
        if is_etcd_old:
            key = build_etcd_key(cluster, "db-0", "history")
            send_etcd_request(cluster, "db-0", "deleterange", {"key": key})
        read_log = watch_log(old_primary)
    wait_until(lambda: "lock" in read_log() or "emot" in read_log(), "its Patroni has run")

    cluster.start()

    query = "SELECT to_regrole('marker') IS NOT NULL"
    assert execute_when_available(cluster, tenant, query)
    assert_instances_have_rows(cluster, tenant, 0)


def test_diverged_instance_with_the_new_history_file_blocks_no_promotion(create_cluster):
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    old_primary, *standbys = get_instances(cluster)
    stop_with_unsent_wal(cluster, old_primary)
    new_primary = promote_standby(cluster, old_primary)
    insert_row(cluster, tenant)
    crash_instances(*standbys)
    expire_leader_lock(cluster, new_primary)
    read_log = watch_log(old_primary)
    old_primary.start()
    wait_until(lambda: "ready to accept read-only" in read_log(), "it has replayed its WAL")
    old_primary.kill(signal.SIGTERM)
    # A standby fetches these as soon as it reaches the new primary.
    paths = new_primary.data_directory.glob("pgdata/pg_wal/*.history")
    subprocess.run(["cp", "-p", *paths, old_primary.data_directory / "pgdata/pg_wal"], check=True)

    cluster.start()

    assert_instances_have_rows(cluster, tenant, 1)


def test_diverged_instance_follows_each_new_candidate(create_cluster):
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    first, *standbys = get_instances(cluster)
    stop_with_unsent_wal(cluster, first)
    second = promote_standby(cluster, first)
    (third,) = set(standbys) - {second}
    insert_row(cluster, tenant)
    read_log = watch_log(third)
    crash_with_unsent_wal(cluster, second)
    wait_until(lambda: "promotion_waits_for_peers" in read_log(), f"{third} is the candidate")
    read_log = watch_log(first)
    first.start()
    wait_until(lambda: "forked off" in read_log(), f"{first} has connected to {third}")

    cluster.start()

    assert_instances_have_rows(cluster, tenant, 1)


def find_checkpointer(cluster, instance):
    query = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'checkpointer'"
    with connect_to_instance(cluster, instance) as connection:
        return psutil.Process(fetch_value(connection, query))


def test_instance_whose_rewind_source_has_failed_blocks_no_promotion(create_cluster):
    cluster = create_server(create_cluster)
    tenant = create_tenant(cluster)
    first, *standbys = get_instances(cluster)
    with pause_processes([find_checkpointer(cluster, standby) for standby in standbys]):
        crash_with_unsent_wal(cluster, first)
        second = promote_standby(cluster, first)
        (third,) = set(standbys) - {second}
        read_log = watch_log(first)
        first.start()
        wait_until(lambda: "Waiting for checkpoint" in read_log(), f"{first} needs a rewind")
        read_log = watch_log(third)
        crash_instances(second)
    expire_leader_lock(cluster, second)
    wait_until(lambda: "promotion_waits_for_peers" in read_log(), f"{third} is the candidate")

    cluster.start()

    assert_instances_have_rows(cluster, tenant, 0)


def test_forced_promotion_of_a_standby_that_missed_one_takes_a_new_timeline(create_cluster):
    cluster = create_server(create_cluster, 2)
    create_tenant(cluster)
    first, second = get_instances(cluster)
    first.kill(signal.SIGTERM)
    promote_standby(cluster, first)
    query = "SELECT left(pg_walfile_name(pg_current_wal_lsn()), 8)"
    with connect_to_instance(cluster, second) as connection:
        lost_timeline = fetch_value(connection, query)
    crash_instances(second)
    expire_leader_lock(cluster, second)
    read_log = watch_log(first)
    first.start()
    wait_until(lambda: "force-promotion" in read_log(), "the log names the override")

    (first.data_directory / "force-promotion").touch()

    wait_until(lambda: is_primary_instance(cluster, first), f"{first} is promoted")
    cluster.start()
    with connect_to_instance(cluster, first) as connection:
        assert fetch_value(connection, query) > lost_timeline
    wait_for_standbys(cluster, "db-0")


@pytest.mark.extended
@pytest.mark.timeout(1800)
@pytest.mark.parametrize("seed", range(4))
def test_random_faults_during_recovery_lose_no_commit(create_cluster, seed):
    """Each round has three faults, and the first is on the primary. Every disk stays intact."""
    generator, cluster = random.Random(seed), create_server(create_cluster)
    tenant = create_tenant(cluster)
    with check_writers(cluster, tenant) as writers:
        for _ in range(4):
            instances = get_instances(cluster)
            for index in range(3):
                primaries = [item for item in instances if is_primary_instance(cluster, item)]
                instance, prefers_primary = generator.choice(instances), generator.random() < 0.6
                if primaries and (index == 0 or prefers_primary):
                    instance = primaries[-1]
                fault = generator.choice(["crash", "pause", "stop"])
                print(f"{fault=} {instance=} {primaries=}")
                instance.resume()
                if fault == "pause":
                    instance.pause()
                elif fault == "crash":
                    crash_instances(instance)
                else:
                    instance.kill(signal.SIGTERM)
                expire_leader_lock(cluster, instance)
                time.sleep(generator.uniform(0, 9))
                for item in generator.sample(instances, generator.randint(1, 3)):
                    item.resume()
                    item.start()
                time.sleep(generator.uniform(0, 5))
            for instance in instances:
                instance.resume()
            cluster.start()
            writers.wait_for_pooled_write()
    assert_instances_have_rows(cluster, tenant, 0)


def inject_process_fault(cluster, generator, instance, repairs):
    """Kills or pauses one process of the host of `instance`. `repairs` resumes it."""
    member = cluster.get_process(instance.name.replace("postgres", "etcd"))
    victims = {
        "patroni": find_patroni(instance),
        "postmaster": find_postmaster(instance),
        "supervisor": instance.find_process(),
        "etcd": member.find_process(),
    }
    name, action = generator.choice(list(victims)), generator.choice(["kill", "suspend"])
    print(f"{action} {name} of {instance}")

    def call_method(method):
        with contextlib.suppress(psutil.NoSuchProcess):
            getattr(victims[name], method)()

    if victims[name]:
        call_method(action)
        repairs.callback(call_method, "resume")


def find_log_line(logs, text):
    return next((instance for instance, read_log in logs.items() if text in read_log()), None)


@pytest.mark.extended
@pytest.mark.timeout(1800)
@pytest.mark.parametrize("seed", range(4))
def test_random_process_faults_at_each_step_of_a_failover_lose_no_commit(create_cluster, seed):
    """The second and third fault follow a step of the recovery, so that they interrupt it."""
    generator, cluster = random.Random(seed), create_server(create_cluster)
    tenant = create_tenant(cluster)
    steps = ["acquiring session lock", "received promote", "ready to accept", "rewind", "streaming"]
    with check_writers(cluster, tenant) as writers:
        for _ in range(4):
            primary, *_ = instances = get_instances(cluster)
            with contextlib.ExitStack() as repairs:
                logs = {instance: watch_log(instance) for instance in instances}
                generator.choice([crash_instances, partial(crash_with_unsent_wal, cluster)])(
                    primary
                )
                expire_leader_lock(cluster, primary)
                for _ in range(2):
                    step = generator.choice(steps)
                    if generator.random() < 0.7:
                        primary.start()
                    victim = generator.choice(instances)
                    with contextlib.suppress(TimeoutError):  # This recovery lacks that step.
                        victim = wait_until(partial(find_log_line, logs, step), step, 15)
                    logs = {instance: watch_log(instance) for instance in instances}
                    inject_process_fault(cluster, generator, victim, repairs)
                    if generator.random() < 0.5:
                        expire_leader_lock(cluster, victim)
                time.sleep(generator.uniform(0, 9))
            cluster.start()
            writers.wait_for_pooled_write()
            wait_for_standbys(cluster, "db-0")
    assert_instances_have_rows(cluster, tenant, 0)


@pytest.mark.extended
@pytest.mark.timeout(1800)
@pytest.mark.parametrize("seed", range(4))
def test_random_faults_at_each_step_of_a_lock_takeover_lose_no_commit(create_cluster, seed):
    """The standbys alone detect the first fault. Its primary may resume at any later step."""
    generator, cluster = random.Random(seed), create_server(create_cluster)
    tenant = create_tenant(cluster)
    steps = ["primary_is_silent", "leader_lock_taken", "had the session lock", "received promote"]
    with check_writers(cluster, tenant) as writers:
        for _ in range(4):
            primary, *_ = instances = get_instances(cluster)
            with contextlib.ExitStack() as repairs:
                logs = {instance: watch_log(instance) for instance in instances}
                repairs.enter_context(primary.keep_paused())
                if generator.random() < 0.3:
                    primary.kill_process_tree()
                for step in sorted(generator.choices(steps, k=2), key=steps.index):
                    victim = generator.choice(instances)
                    with contextlib.suppress(TimeoutError):  # The second fault has prevented it.
                        victim = wait_until(partial(find_log_line, logs, step), step, 15)
                    print(f"{step=} {primary=}")
                    if generator.random() < 0.5:
                        primary.resume()
                        primary.start()
                    inject_process_fault(cluster, generator, victim, repairs)
                time.sleep(generator.uniform(0, 9))
            cluster.start()
            writers.wait_for_pooled_write()
            wait_for_standbys(cluster, "db-0")
    assert_instances_have_rows(cluster, tenant, 0)
