"""The catalog processes of a fleet that uses etcd."""

from tenantshift.catalog.etcd.settings import EtcdMember, EtcdSettings
from tenantshift.launcher.layout import Layout, ProcessIdentity, ProcessSpec
from tenantshift.launcher.state import Role


def list_etcd_members(layout: Layout, region: str) -> list[EtcdMember]:
    return [
        EtcdMember(
            name=identity.name,
            rpc_address=layout.get_address(identity, "rpc"),
            client_address=layout.get_address(identity, "etcd-client"),
            peer_address=layout.get_address(identity, "etcd-peer"),
        )
        for identity in layout.list_processes(Role.CATALOG, region)
    ]


def build_etcd_member(layout: Layout, identity: ProcessIdentity) -> ProcessSpec:
    settings = EtcdSettings(
        members=list_etcd_members(layout, identity.region),
        data_directory=str(layout.get_data_directory(identity)),
        etcd_tls_directory=str(layout.state.tls_directory),
        **layout.get_common_settings(identity),
    )
    return ProcessSpec(identity, "tenantshift.catalog.etcd", settings)
