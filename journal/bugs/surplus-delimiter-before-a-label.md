# A surplus delimiter shifted a row whose last column is a label (Y4)

The tables tester, a model, found this remainder of U7. The reader asked whether the shifted row was valid without its last value. That value was its only label, so the column seemed required, and the trailing empty field seemed harmless.

A last column that is one of several sources of labels no longer counts as required. `ExportedFilesTest` has the case.

**Cost.** Such a file is refused if only some of its lines end in a delimiter.
