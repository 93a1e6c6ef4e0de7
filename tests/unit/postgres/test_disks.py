import pytest

from tenantshift.postgres.monitors.disks import parse_disks
from tenantshift.postgres.monitors.resources import compute_max_moves, compute_max_streams
from tenantshift.postgres.sql.session import SqlError

GIB = 1 << 30
HEADER = "Filesystem 1024-blocks Used Available Capacity Mounted on\n"


def format_line(free_gib, mount_point):
    return f"/dev/disk 1 {100 << 20} 7 {free_gib << 20} 40% {mount_point}\n"


@pytest.mark.parametrize(
    ("data_free_gib", "wal_free_gib", "expected_gib"),
    [
        (51, None, 45),  # 1 GiB of slack, and 5 GiB of WAL
        (4, None, 3 / 2.25),  # a small import writes less than 5 GiB of WAL
        (1, None, 0),
        (51, 6, 50),
        (51, 2, 1 / 1.25),
    ],
)
def test_import_capacity_leaves_slack_and_space_for_wal(data_free_gib, wal_free_gib, expected_gib):
    data_line = format_line(data_free_gib, "/my data")
    wal_line = format_line(wal_free_gib, "/wal") if wal_free_gib else data_line
    # The end of a longer, earlier output remains in the file.
    disks = parse_disks("db", f"{HEADER}{data_line}{wal_line}data\n", 5 * GIB)
    assert disks.compute_import_capacity() == pytest.approx(expected_gib * GIB)


def test_output_without_sizes_is_an_error():
    with pytest.raises(SqlError, match="no sizes"):
        parse_disks("db", HEADER, GIB)


def test_moves_leave_connections_and_a_slot_free():
    assert [compute_max_moves(100, count) for count in (0, 70, 92, 96, 100)] == [18, 4, 1, 0, 0]
    assert [compute_max_streams(count) for count in (-1, 0, 1, 2, 10)] == [0, 0, 1, 1, 9]
