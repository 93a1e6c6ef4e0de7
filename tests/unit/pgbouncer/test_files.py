from tenantshift.pgbouncer.instance.files import format_database
from tenantshift.protocol.postgres import DatabaseLocation


def test_longest_connect_query_fits_the_buffer_of_pgbouncer():
    location = DatabaseLocation("", 0, "", 1, 1, start_time=10**17, database_oid=2**32 - 1)
    quoted = format_database("x" * 63, location, {}).partition("connect_query=")[2]
    assert len(quoted[1:-1].replace("''", "'")) <= 506
