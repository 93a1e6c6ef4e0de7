"""The HTTP data API over the router."""
