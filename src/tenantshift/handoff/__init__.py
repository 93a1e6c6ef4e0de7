"""The server side of the move protocol, shared by both drivers."""
