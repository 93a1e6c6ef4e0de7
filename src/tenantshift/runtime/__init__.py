"""Process plumbing: settings, credentials, TLS, TCP transport, HTTP and logging."""
