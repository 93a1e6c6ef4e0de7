import random
from unittest.mock import Mock

from tenantshift.verification.cluster import SeededTenant
from tenantshift.verification.faults import injector


def test_corruption_skips_the_tenants_of_the_overload_fault(tmp_path, monkeypatch):
    """extended-2: they also have a seeded table."""
    tenant = SeededTenant("tenant-0", "db-0", 1, 1000)
    names = [*(f"heavy-db-0-{index}" for index in range(20)), tenant.name]
    for name in names:
        (tmp_path / f"tenants/{name}.1").mkdir(parents=True)
        (tmp_path / f"tenants/{name}.1/seed-0").write_bytes(b"rows")
    monkeypatch.setattr(injector, "check_seeded_rows", lambda _, tenants: tenants)
    faults = injector.FaultInjector(Mock(), [tenant], None, random.Random(0))

    with faults.inject_fault(injector.Fault.CORRUPT_FILE, Mock(data_directory=tmp_path)):
        paths = [path for path in tmp_path.rglob("seed-0") if path.read_bytes() != b"rows"]

    assert ([path.parent.stem for path in paths], faults.violations) == ([tenant.name], [tenant])
