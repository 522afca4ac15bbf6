# A Parquet file was refused as damaged for the name of a nested field

**Found by** the clients tester, a model. With an unused struct `previous: {clip}` before the column `clip`, `evaluate` failed with `Field 'clip' not in projection`.

**Cause.** The library's projection resolves a name to a nested field too.

**Fix.** The projection names each column by its path from the root. The first fix read such a file without a projection, and so [decoded its unused columns](unused-parquet-columns-decoded.md).

**Cost.** None.

**Test.** `ParquetRecordReaderTest.ignoresANestedFieldWithTheNameOfAUsedColumn`.
