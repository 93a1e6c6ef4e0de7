# Journal

One entry for each key design decision: the problem, the options tried with their numbers, and
what went wrong. Designs that lost are runnable in [experiments/](../experiments). For the product
as it is now, read [docs/](../docs).

- [Design decisions](design/README.md)
- [Measurements](measurements/README.md)
- [Bugs](bugs/README.md), by area
