# Uneven segments made evictions take the newest rows

- **Found by** a tester of the [reuse of pages](eviction-after-an-ordered-import.md), a model. After an import into 3 of 64 segments, 900 of 28,953 new users were evicted, while most imported rows stayed.
- **Cause:** With over 16 positions per row, `IdleRowSampler` took whole segments as its sample. That assumes equal segments, so it often had no imported row.
- **Fix:** It takes whole segments only if they have similar row counts. Otherwise it strides over the positions that the segments use.
- **Cost:** A binary search per sampled position in such a table.
- **Test:** `RowOperationTest.trainingAfterAnImportIntoOneOfManySegmentsEvictsOnlyImportedRows`.
