"""What only the primary of a stand-in server does: serve rows, and drive moves."""
