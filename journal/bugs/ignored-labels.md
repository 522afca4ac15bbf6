# Labels that were ignored (U6)

- **Found by** the user tester, a model. `LABELS`, `{"Finish": 1}` and a Parquet map were ignored, and the action was trained in their place.
- **Cause.** The JSON and Parquet readers compared those names exactly, and took a `labels` of any other type for an unused column.
  The same held for the text that pandas and DuckDB write for an object in a CSV file, and for flattened columns such as `labels.finish`.
- **Fix.** `labels` is one of the `Columns`, so it is matched like the others. `LabelsParser` reads its text, and PostgreSQL's `t` and `f`. Labels without names, such as `[1, 0]`, are refused;
  other text that names no objective is a note.
- **Cost.** An unrelated column `labels` that looks like labels needs `--column labels=`.
- **Tests.** `ExportedFilesTest.readsLabelsInEveryNotation`, `readsLabelsFromAParquetColumn`, `refusesUnreadableLabelsUnlessTheyAreIgnored`.
