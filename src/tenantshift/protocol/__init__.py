"""Value types, messages and errors that processes exchange."""
