import asyncio

from tenantshift.postgres.drop_batches import MAX_BATCH_SIZE, DropBatches


async def record_running_counts(drop_count):
    batches, running, counts = DropBatches(), set(), []

    async def drop_database(index):
        async with batches.join_batch():
            running.add(index)
            counts.append(len(running))
            for _ in range(100 + index):
                await asyncio.sleep(0)
            running.remove(index)
            if index == 1:
                raise OSError

    await asyncio.gather(*map(drop_database, range(drop_count)), return_exceptions=True)
    return counts


def test_batch_starts_only_after_the_previous_one_has_ended(monkeypatch):
    monkeypatch.setattr("tenantshift.postgres.drop_batches.JOIN_SECONDS", 60)
    counts = asyncio.run(record_running_counts(3 * MAX_BATCH_SIZE))
    assert counts == [*range(1, MAX_BATCH_SIZE + 1)] * 3
