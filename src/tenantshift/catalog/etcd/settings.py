"""The flags of `python -m tenantshift.catalog.etcd`."""

from typing import Annotated

from msgspec import Meta, Struct

from tenantshift.runtime.settings import ProcessSettings

MEMBER_COUNT = 3


class EtcdMember(Struct, frozen=True, kw_only=True):
    name: str
    rpc_address: str  # of the supervisor
    client_address: str  # of etcd, for orchestrators
    peer_address: str  # of etcd, for the other members

    @property
    def peer_url(self) -> str:
        return f"https://{self.peer_address}"


class EtcdSettings(ProcessSettings, frozen=True, kw_only=True):
    """Runs one etcd member of a region's catalog, and rejoins it safely after each restart."""

    data_directory: str
    members: Annotated[
        list[EtcdMember],
        Meta(
            min_length=MEMBER_COUNT,
            max_length=MEMBER_COUNT,
            description="all members: [{name, rpc_address, client_address, peer_address}, ...]",
        ),
    ]
    etcd_tls_directory: Annotated[
        str, Meta(description="certificates for etcd, which always requires mutual TLS")
    ]

    def __post_init__(self) -> None:
        names = {member.name for member in self.members}
        if self.name not in names or len(names) < len(self.members):
            raise ValueError(f"--members needs distinct names, one of which is {self.name!r}")

    def get_own_member(self) -> EtcdMember:
        return next(member for member in self.members if member.name == self.name)
