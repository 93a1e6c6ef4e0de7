"""The fault harness: injects faults into the real processes of a cluster under load."""
