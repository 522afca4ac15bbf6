# Files inside a table (U4)

- **Found by** the user tester, a model. An Iceberg table's `data` directory, one of its partitions, or a glob of a Delta table's files trained deleted and replaced rows.
- **Cause.** Only the siblings of a `COLUMN=VALUE` argument were inspected. Iceberg and Paimon keep their logs one level deeper, and a file argument had no check.
- **Fix.** `TableLogs` inspects every ancestor of every input, also with symbolic links resolved. Iceberg's log must have its numbered name, so an unrelated `metadata` directory refuses nothing.
- **Cost.** An export that is stored inside a table's directory is refused too, and must be moved.
- **Tests.** `ExportedFilesTest.refusesTheDirectoryOfATableWithALog`, `refusesALinkIntoATableButReadsAFileBesideOtherMetadata`.
