import contextlib
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.postgres.support.data_plane import RunningProxy, run_password_server


@pytest.fixture(scope="module")
def instance():
    with run_password_server() as instance:
        yield instance


@pytest.fixture
def executor():
    executor = ThreadPoolExecutor(32)
    yield executor
    executor.shutdown(wait=False)


@pytest.fixture
def start_proxy(instance):
    with contextlib.ExitStack() as cleanup:
        yield lambda **settings: RunningProxy(instance, cleanup, **settings)


@pytest.fixture
def proxy(start_proxy):
    return start_proxy()


@pytest.fixture(params=["session", "transaction"])
def pool_mode(request):
    return request.param
