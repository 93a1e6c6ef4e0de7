# Measurements

- [The rebuild benchmark, and what it showed](rebuild-benchmark.md)
- [Release 0.1.0](release-0.1.0-measurements.md)
- [Where the time of a PostgreSQL rebuild goes](postgres-rebuild-time.md)
- [Why PostgreSQL rebuilds missed their guards](postgres-guards.md)
- [Regions of real PostgreSQL servers](postgres-region.md)
