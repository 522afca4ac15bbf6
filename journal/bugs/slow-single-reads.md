# A slow read of single entries lost its progress

**Found by** CI on a saturated machine: `ExternalServicesIT.writerOutlivesTheHandshakeTimeoutOnExternalBookies` failed with `no result within 10 s`.

**Cause.** With TLS or [external bookies](batch-reads-on-old-bookies.md), one read takes up to 33 round trips under one timeout. At about 300 ms each, as the failed run's recovery had, every attempt fails.

**Fix.** `LedgerReader` starts no further round after 1 s, and returns the entries that it has.

**Cost.** None.

**Test.** `ExternalServicesIT.readFromSlowExternalBookiesReturnsItsFirstEntries`. The test that failed is unchanged.
