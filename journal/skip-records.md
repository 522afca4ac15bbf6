# Skip records
