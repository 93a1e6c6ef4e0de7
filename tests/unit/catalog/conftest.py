import pytest

from tests.unit.catalog.record_harness import InterleavingStore, RecordHarness, run_catalog


@pytest.fixture
def shared_store():
    return InterleavingStore()


@pytest.fixture
async def catalog(shared_store):
    async with run_catalog(shared_store, "first") as catalog:
        yield catalog


@pytest.fixture
async def other_catalog(shared_store):
    async with run_catalog(shared_store, "second") as catalog:
        yield catalog


@pytest.fixture
def records(catalog):
    return RecordHarness(catalog)
