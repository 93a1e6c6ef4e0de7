import pytest

from tests.postgres.support.standby_agent import stop_standby_agent


@pytest.fixture
def stopped_standby_agent(cluster):
    """For the whole test, because a move would use up its cutovers during the agent's restart."""
    with stop_standby_agent(cluster):
        yield
