# Unused Parquet columns were decoded

**Found by** a tester of the fixes, a model. A file with an unused Brotli column, and with a nested field that has a used column's name, was refused.

**Cause.** The library resolves a plain projected name at every depth, so an [earlier fix](nested-parquet-field-name.md) omitted the projection for such a file.

**Fix.** Each projected name ends with a dot, which makes the library resolve it as a path from the root.

**Cost.** This relies on how the library splits a path, which every Parquet test exercises.

**Open.** No path selects a column whose own name has a dot, so a file that uses one is still decoded whole.

**Tests.** `ParquetRecordReaderTest.ignoresTheCodecOfAnUnusedColumnBesideAnAmbiguousName`. `ignoresTheCodecOfAnUnusedColumnBesideANameWithADot` is expected to fail.
