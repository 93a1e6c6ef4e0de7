"""The etcd members of a region's catalog, or of a server that runs under Patroni."""

from tenantshift.catalog.etcd.settings import EtcdMember, EtcdSettings
from tenantshift.launcher.layout import Layout, ProcessIdentity, ProcessSpec


def build_etcd_member(
    layout: Layout, identity: ProcessIdentity, members: list[ProcessIdentity]
) -> ProcessSpec:
    settings = EtcdSettings(
        members=[
            EtcdMember(
                name=member.name,
                rpc_address=layout.get_address(member, "rpc"),
                client_address=layout.get_address(member, "etcd-client"),
                peer_address=layout.get_address(member, "etcd-peer"),
            )
            for member in members
        ],
        data_directory=str(layout.get_data_directory(identity)),
        etcd_tls_directory=str(layout.state.tls_directory),
        **layout.get_common_settings(identity),
    )
    return ProcessSpec(identity, "tenantshift.catalog.etcd", settings)
