"""Damage in the last page of a crashed primary's WAL, which its data pages can be ahead of."""

import os

import pytest

from tenantshift.postgres.instance.control_file import read_control_fields
from tenantshift.postgres.instance.data_files import DataFiles
from tenantshift.postgres.instance.wal_damage import find_wal_damage
from tenantshift.postgres.programs import find_server_directory
from tests.postgres.external_server import run_external_server
from tests.postgres.support import MAJOR_VERSION, flip_wal_bit


def check_instance(instance):
    programs = find_server_directory(MAJOR_VERSION)
    control = read_control_fields(instance.pgdata, programs)
    return find_wal_damage(DataFiles(instance.data_directory), programs, control)


@pytest.fixture
def crashed_primary():
    """Yields an instance, and the segment and offset of its last records. They share one page."""
    with run_external_server(standby_count=0) as (instance,):
        with instance.connect() as connection:
            connection.execute("SELECT pg_switch_wal()")
            query = "SELECT * FROM pg_walfile_name_offset(pg_logical_emit_message(true, '', ''))"
            name, offset = connection.execute(query).fetchone()
            connection.execute("SELECT pg_logical_emit_message(true, '', '<marker>')")
        instance.crash()
        yield instance, instance.pgdata / "pg_wal" / name, offset


def test_flipped_bit_in_the_last_page_is_found(crashed_primary):
    instance, *_ = crashed_primary
    assert check_instance(instance) is None
    flip_wal_bit(instance, "<marker>")
    assert "checksum" in check_instance(instance)


@pytest.mark.xfail(reason="pgfault-13", strict=True, raises=AssertionError)
def test_zeroed_end_of_the_wal_is_found(crashed_primary):
    instance, segment, offset = crashed_primary
    with segment.open("r+b") as file:
        os.pwrite(file.fileno(), bytes(8192), offset)
    assert check_instance(instance)
