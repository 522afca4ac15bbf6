# Unused Parquet columns are decoded (open)

- **Found by** a tester of the fixes, a model. A file with an unused Brotli column, and with a nested field that has a used column's name, is refused.
- **Cause:** The library resolves a projected name at every depth, so the reader omits the projection for such a file. The earlier fault, which refused files with any codec as damaged, was worse.
- **Open:** No fix was tried, and no test shows it.
