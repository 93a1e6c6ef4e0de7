"""The control plane process: workflows, operations, failover, route feed and admin API."""

from tenantshift.runtime.blas_threads import disable_blas_threads

disable_blas_threads()
