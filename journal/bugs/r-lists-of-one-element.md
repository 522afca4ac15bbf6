# An R list of one ID with a space became two IDs (Y1)

The tables tester, a model, found this regression of the list notations: R writes `c("live set", "jazz")`, but one element as `live set`. The notation was chosen per value, so the latter was split at its space.

A file whose column has both `c(` values and plain values with several words is now refused unless `--list-separator` decides it. `ListNotationsTest` has the case. A file of R's in which every list has one element cannot be told from lists separated by spaces.

**Cost.** Such a file needs `--list-separator`.
