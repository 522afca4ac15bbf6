# One file with both names hid a renamed column

- **Found by** a reviewing model, in the fix for sparse JSON parts. After a file with both `tags` and `topics`, the files with only `topics` trained without tags, with a note.
- **Cause.** Any file with both names proved them distinct, although a migration writes both for a while.
- **Fix.** Two names are distinct only if a record has different values in them, and no header has the used name without the other. An unused column without values replaces nothing.
- **Cost.** The readers convert the unused scalar values to text. JSON parts are refused if one lacks a used field and has a field that never occurs beside it.
  That broke `ExportedFilesTest.readsJsonPartsThatOmitNullFields`, whose input was then changed. A second reviewing model restored the input, and exempted two fields
  that one file has, if one has only numbers and the other none. Two exclusive fields of one type look exactly like a renaming, and are still refused; joined into one file, the parts load.
  Parquet's unused columns are not decoded, so there the headers alone decide.
- **Tests.** `AmbiguousFilesTest.refusesARenamedColumnAlthoughAFileHasBothNames` and `acceptsAnAddedColumnBesideUnusedOnes`.
