"""Logs never stop a process, and never grow without a bound."""

import contextlib

import pytest

from tenantshift.verification.polling import wait_until
from tests.support.mounts import mount_file_system


def fill_log_directory(directory):
    """Uses every free block and inode, and the unused end of each log file's last block."""
    for path in [directory / "filler", *directory.glob("*.log")]:
        with contextlib.suppress(OSError), path.open("ab", buffering=0) as file:
            while True:
                file.write(b"\n" * 4096)
    with pytest.raises(OSError, match="No space left"):
        for index in range(1000):
            (directory / f"filler-{index}").touch()


@pytest.mark.parametrize(
    "fleet",
    [{"catalog": "etcd"}, {"server_defaults": {"driver": "postgres"}}],
    ids=["standin", "postgres"],
)
def test_fleet_starts_and_drains_with_a_full_log_disk(create_cluster, fleet):
    cluster = create_cluster(2, start=False, **fleet)
    log_directory = cluster.state_directory / "logs"
    with mount_file_system(log_directory, "-t", "tmpfs", "-o", "size=2m,nr_inodes=99", "none"):
        cluster.start()
        tenants = cluster.create_tenants("db-0", 3)
        fill_log_directory(log_directory)
        cluster.run_json("drain", "db-0", "--timeout", 300)
        assert all(process.is_running() for process in cluster.get_processes())
        cluster.stop()
        (log_directory / "db-1-0.log").unlink()
        fill_log_directory(log_directory)
        cluster.start()
        cluster.assert_seeded_rows(tenants)


def test_log_above_its_limit_is_rotated(create_cluster):
    cluster = create_cluster(1, max_log_bytes=100_000, orchestrator_count=1)
    (path,) = (process.log_file for process in cluster.get_processes("orchestrator"))
    with path.open("ab") as file:
        file.write(b"old line\n" * 20_000)
    wait_until(lambda: path.stat().st_size < 100_000, "the log is rotated")
    cluster.run_json("cordon", "db-0")
    assert path.with_suffix(".log.1").read_text().count("old line") == 20_000
    assert path.read_text().startswith("{")
