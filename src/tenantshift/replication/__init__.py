"""The replicated log and the membership of one server."""
