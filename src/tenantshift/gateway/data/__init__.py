"""The gateway's data plane: client connections, logins, pools and server connections."""
