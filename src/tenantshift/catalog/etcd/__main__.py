"""The `catalog` process of a fleet that uses etcd."""

from pathlib import Path

from prometheus_client import Gauge

from tenantshift.catalog.etcd.client import connect_members
from tenantshift.catalog.etcd.directories import MemberDirectories
from tenantshift.catalog.etcd.rules import GetEtcdMemberStatus, MemberState
from tenantshift.catalog.etcd.settings import EtcdSettings
from tenantshift.catalog.etcd.supervisor import EtcdSupervisor
from tenantshift.protocol.network import Dispatcher
from tenantshift.runtime.data_directory import lock_data_directory
from tenantshift.runtime.http_endpoints import serve_process_http
from tenantshift.runtime.process import ProcessContext, run_process


async def serve_member(settings: EtcdSettings, context: ProcessContext) -> None:
    root = Path(settings.data_directory).absolute()
    addresses = {member.name: member.client_address for member in settings.members}
    tls_directory = Path(settings.etcd_tls_directory)
    with lock_data_directory(root):
        async with connect_members(list(addresses.values()), tls_directory) as client_list:
            clients = dict(zip(addresses, client_list, strict=True))
            network = context.environment.network
            directories = MemberDirectories(root)
            supervisor = EtcdSupervisor(settings, network, clients, directories)
            _register_metrics(supervisor, directories)
            dispatcher = Dispatcher()
            dispatcher.register(GetEtcdMemberStatus, supervisor.report_status)
            await context.serve_rpc(dispatcher)
            async with serve_process_http(context, check_health=supervisor.check_health):
                await supervisor.run()


def _register_metrics(supervisor: EtcdSupervisor, directories: MemberDirectories) -> None:
    size = Gauge("tenantshift_catalog_size_bytes", "Size of this member's etcd database")
    size.set_function(directories.measure_database_bytes)
    serving = Gauge("tenantshift_catalog_serving", "1 while this member votes and has a quorum")
    serving.set_function(lambda: supervisor.status.state is MemberState.SERVING)


if __name__ == "__main__":
    run_process(EtcdSettings, serve_member)
