# Lists that are joined by hyphens became one ID (remainder of U8)

- **Found by** the developer of the first fix, a model. `surf-jazz` and `jazz-pasta-surf` were two IDs, without a note. `surf/jazz` was only a note if as many lists had a space.
- **Cause.** The only evidence of a separator was that its neighbors also occur alone.
- **Fix.** A part that occurs both first and last is evidence too. For `-`, `_` and `.` that applies only if no list has the usual separator. Other characters need no majority of the lists.
- **Cost.** A list column that never has two elements, and whose slugs mostly permute the same words, needs `--list-separator`.
- **Tests.** `AmbiguousFilesTest.refusesListsWhosePartsOccurInBothPositions` and `acceptsUuidsAndSlugsInAListColumn`.
