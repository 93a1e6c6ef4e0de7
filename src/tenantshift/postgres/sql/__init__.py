"""Sessions, hosts, quoting and other access to a PostgreSQL server."""
