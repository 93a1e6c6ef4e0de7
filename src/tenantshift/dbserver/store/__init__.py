"""What every member of a stand-in server does: apply the log, and keep its files in step."""
