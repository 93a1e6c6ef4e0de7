"""Keeps NumPy from starting a thread for each core."""

import os


def disable_blas_threads() -> None:
    """Call this before the process imports NumPy.

    OpenBLAS's threads spin when they start, which costs 3.4 CPU-seconds on 32 cores. The arrays
    here have a few columns, so the threads would gain nothing.
    """
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
