"""Changes the membership of a running etcd cluster through one of its voters."""

from aetcd import rpc

from tenantshift.catalog.etcd.client import EtcdClient


async def list_members(client: EtcdClient) -> list[rpc.Member]:
    return list((await client.call("MemberList", rpc.MemberListRequest())).members)


async def add_learner(client: EtcdClient, peer_url: str) -> list[rpc.Member]:
    """Return all members, the new one included."""
    request = rpc.MemberAddRequest(peerURLs=[peer_url], isLearner=True)
    return list((await client.call("MemberAdd", request)).members)


async def promote_learner(client: EtcdClient, member_id: int) -> None:
    """etcd refuses until the learner has caught up."""
    await client.call("MemberPromote", rpc.MemberPromoteRequest(ID=member_id))


async def remove_member(client: EtcdClient, member_id: int) -> None:
    await client.call("MemberRemove", rpc.MemberRemoveRequest(ID=member_id))


async def set_peer_url(client: EtcdClient, member_id: int, peer_url: str) -> None:
    await client.call("MemberUpdate", rpc.MemberUpdateRequest(ID=member_id, peerURLs=[peer_url]))
