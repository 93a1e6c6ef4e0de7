import asyncio
from unittest import mock

import pytest

from tenantshift.postgres.agent import SILENCE_TIMEOUT_SECONDS, Agent
from tenantshift.postgres.failover.peers import ProbeAgent


@pytest.mark.parametrize(
    ("silence_seconds", "is_converting", "is_leading"),
    [(-60, False, True), (SILENCE_TIMEOUT_SECONDS + 1, False, False), (60, True, True)],
)
async def test_agent_lets_its_peer_ask_a_silent_server(silence_seconds, is_converting, is_leading):
    agent = Agent(mock.MagicMock(), mock.MagicMock(), mock.Mock(), dict)
    agent._primary, agent._election.is_leading = mock.Mock(), True
    driver = agent._primary.driver
    driver.ledger.state.conversion_started = is_converting
    driver.server.confirmed_at = asyncio.get_running_loop().time() - silence_seconds
    assert (await agent._report_status(ProbeAgent())).is_leading == is_leading
