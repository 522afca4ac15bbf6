# Empty Parquet row groups (U9)

- **Found by** the user tester, a model. A file with a list column and a row group of 0 rows was refused as damaged, with its whole directory.
- **Cause.** Hardwood 1.0.1 fails on the list column's chunk in such a group, which has no data page.
- **Fix.** The reader removes those groups from the file's metadata before it reads. The library's filters select only a byte range, which cannot omit a group between two others.
- **Cost.** This relies on a mutable list in the library; the test fails if an upgrade changes that.
- **Test.** `ExportedFilesTest.readsParquetFilesWithEmptyRowGroups`.
