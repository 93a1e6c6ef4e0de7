"""The agents normalize a password as libpq does."""

import pytest

from tenantshift.protocol.password_hashes import derive_verifier, is_hash_of_password
from tests.postgres.support.external_server import run_external_server


@pytest.fixture(scope="module")
def connection():
    with run_external_server(standby_count=0) as (instance,), instance.connect() as connection:
        yield connection


@pytest.mark.parametrize(
    "password",
    [
        pytest.param("Soci\xe9t\xe9", id="composed"),
        pytest.param("Socie\u0301te\u0301", id="decomposed"),
        pytest.param("m\xb2", id="compatibility character"),
        pytest.param("a\xa0b\u200bc", id="spaces"),
        pytest.param("a\xadb", id="soft hyphen"),
        pytest.param("\xad", id="empty after mapping"),
        pytest.param("\xb2\x07", id="control character"),
        pytest.param("\xb2\U0001f600", id="unassigned in Unicode 3.2"),
        pytest.param("\u0627\xb2", id="invalid right-to-left text"),
        pytest.param("\u0627\xb2\u0628", id="right-to-left text"),
    ],
)
def test_hash_from_libpq_matches_its_password(connection, password):
    verifier = connection.pgconn.encrypt_password(password.encode(), b"app", b"scram-sha-256")
    assert is_hash_of_password(verifier.decode(), "app", password)
    assert is_hash_of_password(derive_verifier("app", password, "key"), "app", password)
