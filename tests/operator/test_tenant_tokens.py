"""The token that `token show data --tenant` prints opens one tenant."""

from msgspec.structs import replace

from tests.support.data_api import DataApi


def test_printed_token_opens_one_tenant_until_its_data_token_is_revoked(create_cluster):
    cluster = create_cluster(1, orchestrator_count=1, app_server_count=1)
    own, other = cluster.create_tenants("db-0", count=2)
    token = cluster.run_json("token", "show", "data", "--tenant", own)["token"]
    endpoints = replace(cluster.get_endpoints(), data_token=token)
    apis = [DataApi(p.url, endpoints) for p in cluster.get_processes("app_server", "db_server")]

    def list_statuses(tenant):
        return [api.put_row(tenant, "a", "b", b"c", {"Tenant-Epoch": "1"}).status for api in apis]

    assert (list_statuses(own), list_statuses(other)) == ([204, 204], [403, 403])
    app_server = DataApi(cluster.get_processes("app_server")[0].url, endpoints)
    assert app_server.get_cached_route(own)["server"] == "db-0"
    assert app_server.get_cached_route(other)["code"] == "unauthorized"
    cluster.run_json("token", "rotate", "data")
    assert list_statuses(own) == [204, 204]
    cluster.run_json("token", "revoke", "data")
    assert list_statuses(own) == [401, 401]
    assert cluster.run_command("token", "show", "admin", "--tenant", own).returncode == 2
