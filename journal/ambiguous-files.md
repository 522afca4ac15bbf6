# Ambiguous files that are still accepted (remainders of U5, U7, U8 and U11)

Found by the developer of those fixes, a model, by reading their rules. All four are open, and have an expected failure in `AmbiguousFilesTest`.

| File | Effect | Cause |
|---|---|---|
| Rounded and exact long IDs in one column of one file | Distinct IDs share a row, without a note. | One exact ID clears the column. A rule by proportion was not tried. |
| A surplus delimiter in a row that also lacks its required last value | The columns shift, with a note. | The row equals a valid one with a delimiter at its end, which the readers have always accepted. |
| Lists joined by `-`, `_` or `.`, whose elements never occur alone | Each list is one ID, without a note. | The column resembles one of IDs such as `sci-fi`. |
| With `--skip-invalid`, a later header that reorders the columns and keeps fewer than two used names | The lines below it are read in the first order. | The header resembles an invalid row, and is counted as one. |
