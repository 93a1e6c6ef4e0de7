"""The etcd catalog store, and the supervisor of one etcd member."""

import os

# Every fork is followed by exec, so gRPC must not stop and restart its threads around one.
# gRPC reads this variable when it is imported.
os.environ.setdefault("GRPC_ENABLE_FORK_SUPPORT", "0")
