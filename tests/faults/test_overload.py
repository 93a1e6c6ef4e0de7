"""More writes than a server can accept, on real processes."""

from collections import Counter

from tenantshift.verification.faults.results import list_failovers
from tenantshift.verification.polling import wait_until
from tenantshift.verification.write_load import (
    WriteLoad,
    check_final_values,
    check_load_responses,
    run_write_load,
)

VALUE_BYTES = 256 << 10
CONNECTION_COUNT = 3000
MAX_RESIDENT_BYTES = CONNECTION_COUNT * VALUE_BYTES * 2 // 3


def test_overloaded_server_sheds_load_and_drains_without_a_failover(create_cluster):
    cluster = create_cluster(2, app_server_count=1, server_defaults={"replica_count": 3})
    quiet_tenant, *tenants = cluster.create_tenants("db-0", count=9)
    cluster.wait_until_in_sync()
    initial_servers, endpoints = cluster.get_servers(), cluster.get_endpoints()
    (app_server,), data_api = cluster.get_processes("app_server"), cluster.get_data_api()
    load = WriteLoad(
        tenants=tenants, value_bytes=VALUE_BYTES, connection_count=CONNECTION_COUNT, process_count=2
    )

    def is_shedding():
        return b'code="overloaded"' in data_api.send_request("GET", "/metrics").body

    with run_write_load(endpoints, load) as writes:
        wait_until(is_shedding, "the app server refuses writes")
        responses = [data_api.put_row(quiet_tenant, "quiet", "key", b"value") for _ in range(10)]
        cluster.run_json("drain", "db-0")
        resident_bytes = app_server.find_process().memory_info().rss
    assert Counter(response.status for response in responses) == {204: 10}
    assert resident_bytes < MAX_RESIDENT_BYTES
    assert list(check_load_responses(writes)) == []
    assert check_final_values(endpoints, writes) == []
    assert list_failovers(initial_servers, cluster.get_servers()) == []
    assert cluster.count_tenants_by_server() == {"db-1": 9}
