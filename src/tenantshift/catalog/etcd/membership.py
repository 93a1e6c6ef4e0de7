"""Changes the membership of a running etcd cluster through one of its voters."""

from pathlib import Path

from aetcd import rpc

from tenantshift.catalog.etcd.client import EtcdClient, connect_members
from tenantshift.protocol.errors import TRANSIENT_ERRORS


async def list_members(client: EtcdClient) -> list[rpc.Member]:
    return list((await client.call("MemberList", rpc.MemberListRequest())).members)


async def is_member_answering(member: rpc.Member, tls_directory: Path) -> bool:
    """A member that was just promoted has not published its client URL yet, and counts too."""
    addresses = [url.removeprefix("https://") for url in member.clientURLs[:1]]
    try:
        async with connect_members(addresses, tls_directory) as clients:
            for client in clients:
                await list_members(client)
    except TRANSIENT_ERRORS:
        return False
    return True


async def add_learner(client: EtcdClient, peer_url: str) -> list[rpc.Member]:
    """Return all members, the new one included."""
    request = rpc.MemberAddRequest(peerURLs=[peer_url], isLearner=True)
    return list((await client.call("MemberAdd", request)).members)


async def promote_learner(client: EtcdClient, member_id: int) -> None:
    """etcd refuses until the learner has caught up. Does nothing if `member_id` is a voter."""
    if any(member.isLearner and member_id == member.ID for member in await list_members(client)):
        await client.call("MemberPromote", rpc.MemberPromoteRequest(ID=member_id))


async def remove_member(client: EtcdClient, member_id: int) -> None:
    await client.call("MemberRemove", rpc.MemberRemoveRequest(ID=member_id))


async def keep_only_own_member(client: EtcdClient, peer_url: str) -> None:
    """Complete `--force-new-cluster`, which keeps a snapshot's learners before etcd 3.5.25."""
    reply = await client.call("MemberList", rpc.MemberListRequest())
    own_id = reply.header.member_id
    for member in reply.members:
        if own_id != member.ID:
            await remove_member(client, member.ID)
    await client.call("MemberUpdate", rpc.MemberUpdateRequest(ID=own_id, peerURLs=[peer_url]))
