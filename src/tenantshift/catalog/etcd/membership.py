"""Changes the membership of a running etcd cluster through one of its voters."""

from tenantshift.catalog.etcd.gateway import Gateway
from tenantshift.catalog.etcd.messages import ClusterMember, MembersReply


async def list_members(gateway: Gateway) -> list[ClusterMember]:
    return (await gateway.call("cluster/member/list", {}, MembersReply)).members


async def add_learner(gateway: Gateway, peer_url: str) -> list[ClusterMember]:
    """Return all members, the new one included."""
    body = {"peerURLs": [peer_url], "isLearner": True}
    return (await gateway.call("cluster/member/add", body, MembersReply)).members


async def promote_learner(gateway: Gateway, member_id: int) -> None:
    """etcd refuses until the learner has caught up."""
    await gateway.call("cluster/member/promote", {"ID": str(member_id)}, MembersReply)


async def remove_member(gateway: Gateway, member_id: int) -> None:
    await gateway.call("cluster/member/remove", {"ID": str(member_id)}, MembersReply)


async def set_peer_url(gateway: Gateway, member_id: int, peer_url: str) -> None:
    body = {"ID": str(member_id), "peerURLs": [peer_url]}
    await gateway.call("cluster/member/update", body, MembersReply)
