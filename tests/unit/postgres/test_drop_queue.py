import asyncio

from tenantshift.postgres.lifecycle.drop_queue import BATCH_SIZE, DropQueue
from tenantshift.postgres.sql.capabilities import SUPERUSER_CAPABILITIES
from tenantshift.postgres.sql.session import SqlError


class FakeServer:
    """Also serves as its own usage tracker."""

    capabilities = SUPERUSER_CAPABILITIES

    def __init__(self):
        self.running_counts = []
        self._running = set()

    async def execute(self, statement):
        pass

    async def drop_database(self, name):
        self._running.add(name)
        self.running_counts.append(len(self._running))
        for _ in range(100 + int(name)):
            await asyncio.sleep(0)
        self._running.remove(name)
        if name == "1":
            raise SqlError("the database is in use")


def test_batches_run_in_turn_and_an_error_affects_one_database():
    server = FakeServer()

    async def drop_databases():
        queue = DropQueue(server, server, lambda: False)
        drops = [queue.drop_database(str(index)) for index in range(3 * BATCH_SIZE)]
        return await asyncio.gather(*drops, return_exceptions=True)

    results = asyncio.run(drop_databases())
    assert server.running_counts == [*range(1, BATCH_SIZE + 1)] * 3
    assert [index for index, error in enumerate(results) if error] == [1]
