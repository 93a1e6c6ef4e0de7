"""The steps of a copy that differ when an agent's role is no superuser."""
