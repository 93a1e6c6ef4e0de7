"""The etcd catalog store, and the supervisor of one etcd member."""
