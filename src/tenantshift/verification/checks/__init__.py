"""Pure functions from a history to the violations of each promise."""
