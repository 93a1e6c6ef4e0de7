from unittest import mock

from tenantshift.postgres.failover.takeover import GENERATIONS_PER_INCARNATION
from tenantshift.postgres.moves.outgoing import OutgoingContext


def test_positions_of_a_rebuilt_server_increase_and_fit_into_64_bits():
    positions = []
    for offset in (1, 2, GENERATIONS_PER_INCARNATION - 1):
        exports = mock.Mock(**{"server.generation": 1000 * GENERATIONS_PER_INCARNATION + offset})
        context = OutgoingContext(exports, mock.Mock(), mock.Mock(), mock.Mock(), mock.Mock())
        positions += [context.issue_position(), context.issue_position()]
    assert positions == sorted(set(positions))
    assert positions[-1] < 2**63
