"""Client library that finds a tenant's server and follows its moves."""
