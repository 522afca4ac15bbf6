# A Parquet file was refused as damaged for the name of a nested field

**Found by** the clients tester, a model. With an unused struct `previous: {clip}` before the column `clip`, `evaluate` failed with `Field 'clip' not in projection`.

**Cause.** The library's projection resolves a name to a nested field too.

**Fix.** If a nested field has the name of a used column, the file is read without a projection, as for a name with a dot.

**Cost.** The unused columns of such a file are decoded.

**Open.** A later tester, a model, found that an unused Brotli column therefore fails the command. `ignoresTheCodecOfAnUnusedColumnBesideAnAmbiguousName` is expected to fail.

**Test.** `ParquetRecordReaderTest.ignoresANestedFieldWithTheNameOfAUsedColumn`.
