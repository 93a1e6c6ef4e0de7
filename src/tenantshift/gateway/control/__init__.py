"""The gateway's control plane: routes, leases, cutovers and reports."""
