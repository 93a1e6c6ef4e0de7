"""Periodic checks that report a server's resources and problems."""
