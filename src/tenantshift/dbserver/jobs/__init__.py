"""Bulk file work on one copy. A job runs in a worker process, or in the member if it is small."""
