from tenantshift.catalog.mirror import Mirror
from tenantshift.orchestrator.operations.move_history import MoveHistory


async def test_moved_tenant_follows_the_load_trend_but_not_its_own_burst():
    history = MoveHistory(Mirror(session=None))
    stationary = [f"tenant-{index}" for index in range(20)]
    history.estimate_moved_rates(dict.fromkeys([*stationary, "moved"], 10.0))
    history.remember_rate("moved", 10.0)
    rates = dict.fromkeys(stationary, 15.0) | {"moved": 200.0, "tenant-0": 5000.0}
    assert history.estimate_moved_rates(rates) == {"moved": 15.0}
