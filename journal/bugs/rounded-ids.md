# IDs that a spreadsheet has rounded (U5)

- **Found by** the user tester, a model. `7,23456E+18` and `7301234567890120000` were accepted, so distinct users and clips shared rows.
- **Cause.** The pattern for string IDs required a decimal point, and whole numbers had no check.
- **Fix.** The pattern accepts a decimal comma or no fraction. `RoundingDetector` judges each file's column: if no ID has a nonzero digit after the 15th,
  and the distinct IDs have four or more such zeros together, the file is refused. Fewer zeros are a note, because one exact ID in ten ends in 0.
- **Cost.** Exact IDs of that form, and string IDs such as `12,0`, need `--verbatim-ids`. [A later rule](rounded-ids-among-exact-ones.md) covers columns that mix rounded and exact IDs.
- **Tests.** `ExportedFilesTest.refusesARoundedStringId`, `refusesAFileWhoseIntegerIdsAllEndInZerosAfter15Digits`.
