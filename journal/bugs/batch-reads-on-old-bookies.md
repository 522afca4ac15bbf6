# Reads closed the connections to bookies of BookKeeper 4.16

**Found by** the core tester, a model, on external bookies of 4.16.6. Each read made the bookie log `unknown request op code = 7` and
close the connection, which failed the appends in flight on it. The manual names no minimum version.

**Cause.** Ledgers were read with batch requests, which BookKeeper has since 4.17.

**Fix.** External bookies get one request per entry, as all bookies do with TLS.

**Cost.** More requests when a log or checkpoint is read from external bookies; not measured.

**Test.** `ExternalServicesIT.sendsNoBatchReadToExternalBookies`.
