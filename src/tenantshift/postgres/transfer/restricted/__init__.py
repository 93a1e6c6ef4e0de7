"""The target's side of a transfer, and the large objects, for an agent that is no superuser."""
