# Assumptions about files that had no note

- **Found by** the user tester, a model, as leads. `--truncate-lists` dropped IDs, an empty weight became 1, and a `COLUMN=VALUE` directory above the argument supplied a column, all silently.
- **Cause.** None of the three recorded a notice.
- **Fix.** Each is a note. The values are unchanged.
- **Cost.** Up to three more lines on standard error.
- **Test.** `ExportedFilesTest.notesTruncatedListsEmptyWeightsAndValuesFromDirectories`.
