# A row with an unknown action was taken for a header

- **Found by** a reviewing model. `ann,jazz,follow,user` stopped `evaluate --skip-invalid`, and no option helped.
- **Cause.** Any invalid row without a number counted as a renamed header if one value equaled a column's name.
- **Fix.** A row is no header if it has a date, or a value that the file's first 4,096 values have in the same column.
- **Cost.** A row with neither is still refused.
- **Test.** `AmbiguousFilesTest.skipsAnUnknownActionBesideAValueThatEqualsAColumnName`.
