"""A member's device fails a write. These tests mount a loop device, which needs root."""

import contextlib

import pytest

from tenantshift.verification.polling import wait_until
from tests.support.mounts import mount_file_system, run_program


@contextlib.contextmanager
def fail_writes_to_zeroed_blocks(image):
    """Makes `image` sparse, and fills the file system that holds it."""
    run_program("fallocate", "--dig-holes", image)
    padding = image.with_name("padding")
    with pytest.raises(OSError, match="No space left"), padding.open("wb", buffering=0) as file:
        while True:
            file.write(bytes(1 << 20))
    yield
    padding.unlink()


@pytest.mark.extended
def test_restart_after_a_failed_sync_ignores_the_page_cache(create_cluster, tmp_path):
    cluster = create_cluster(1, start=False)
    image, data_directory = tmp_path / "image", cluster.state_directory / "data" / "db-0-0"
    with mount_file_system(tmp_path, "--types=tmpfs", "--options=size=100m", "tmpfs"):
        run_program("mkfs.ext4", "-q", "-b", 4096, "-O", "^has_journal", image, "200M")
        with mount_file_system(data_directory, image), cluster:
            (tenant,) = cluster.create_tenants("db-0")
            api, member = cluster.get_data_api(), cluster.get_process("db-0-0")
            with fail_writes_to_zeroed_blocks(image):
                assert api.put_row(tenant, "notes", "failed", b"x" * 1_000_000).status == 504
                wait_until(lambda: not member.is_running(), "the member has exited")
            cluster.start()
            cluster.wait_for_write(tenant, "db-0")
            assert api.put_row(tenant, "notes", "acknowledged", b"value").status == 204
            member.kill()
        with mount_file_system(data_directory, image), cluster:
            assert api.get_row(tenant, "notes", "acknowledged").body == b"value"
