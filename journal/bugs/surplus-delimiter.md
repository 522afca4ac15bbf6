# A surplus delimiter before an empty last column (U7)

- **Found by** the user tester, a model. The unquoted author `Birch, Ada` trained the category `Ada`.
- **Cause.** Trailing empty fields were not counted, in order to accept a delimiter at the end of a line.
- **Fix.** A record with more fields than both the header and another record is refused, unless its last column cannot be empty. If the wider record comes first,
  it has already been read, so the command fails even with `--skip-invalid`. Every accepted padding is a note.
- **Cost.** A file in which only some lines end in a delimiter is refused if its last column is optional or unused.
- **Test.** `ExportedFilesTest.refusesASurplusDelimiterBeforeAnEmptyLastColumn`.
