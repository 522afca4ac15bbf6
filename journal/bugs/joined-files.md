# Joined files and sparse JSON parts (U11)

- **Found by** the user tester, a model. Joined files with byte order marks were refused. With `--skip-invalid`, a second header in another order swapped two labels below it.
  JSON parts that omit null fields were refused as a renaming.
- **Cause.** A repeated header had to equal the first exactly, and a file's unused columns came from its first record alone.
- **Fix.** `JoinedTextReader` omits the marks. A later header applies to the lines below it; one that lacks a used column or shares a line with a record stops the command.
  `ColumnUsage` collects names from all records, decides at the end of the input, and never takes a column for the renaming of one that a file has beside it.
- **Cost.** Each delimited record is compared with the column names. [Renamed headers](renamed-second-header.md) and [columns](renamed-column-beside-its-old-name.md) needed further rules.
- **Tests.** `ExportedFilesTest.readsJoinedFilesAndUniformTrailingDelimiters`, `refusesAnIncompatibleSecondHeaderEvenWhenSkipping`, `readsJsonPartsThatOmitNullFields`.
