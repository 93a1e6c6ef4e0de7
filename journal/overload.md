# Overload

## Problem

Nothing bounded requests or bytes in flight. With 3,000 connections that wrote 256 KiB values to one
server, throughput fell from 240 to 23-31 writes/s, up to 60% of the responses were 504, processes
grew to 2.5 GB, healthy primaries were replaced, and a drain made no progress.
