"""The stand-in database server."""
