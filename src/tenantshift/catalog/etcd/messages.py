"""Replies of etcd's JSON gateway, which omits zero values and sends integers as strings."""

from msgspec import Struct


class Header(Struct, frozen=True, gc=False):
    revision: int = 0
    member_id: int = 0


class Reply(Struct):
    header: Header = Header()


class KeyValue(Struct, gc=False):
    key: bytes
    mod_revision: int
    value: bytes = b""
    version: int = 0  # the number of writes since the key was created


class RangeReply(Struct):
    kvs: list[KeyValue] = []


class OperationReply(Struct):
    response_range: RangeReply | None = None


class TransactionReply(Reply):
    succeeded: bool = False
    responses: list[OperationReply] = []

    def get_key_values(self) -> list[KeyValue]:
        ranges = (response.response_range for response in self.responses)
        return [key_value for reply in ranges if reply for key_value in reply.kvs]


class WatchEvent(Struct, gc=False):
    kv: KeyValue
    type: str = "PUT"


class WatchReply(Reply):
    created: bool = False
    canceled: bool = False
    compact_revision: int = 0
    events: list[WatchEvent] = []


class WatchLine(Struct):
    result: WatchReply | None = None  # None: the stream failed


class ClusterMember(
    Struct, rename={"id": "ID", "peer_urls": "peerURLs", "is_learner": "isLearner"}
):
    id: int
    name: str = ""
    peer_urls: list[str] = []
    is_learner: bool = False


class MembersReply(Reply):
    members: list[ClusterMember] = []


class StatusReply(Reply, rename="camel"):
    version: str = ""
    leader: int = 0
    db_size: int = 0
    errors: list[str] = []


class Alarm(Struct, rename={"member_id": "memberID"}):
    member_id: int = 0


class AlarmsReply(Reply):
    alarms: list[Alarm] = []
