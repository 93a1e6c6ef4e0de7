"""The agent that drives a PostgreSQL server."""

from tenantshift.runtime.blas_threads import disable_blas_threads

disable_blas_threads()
