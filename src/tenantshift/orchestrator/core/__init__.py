"""The workflow engine, leases and state that the other packages share."""
