"""The services behind the admin API: they start workflows and build views of records."""
