# A removed token file admitted one more scrape

- **Found by** a model tester. Ten seconds after the file's removal, coordinators and storage nodes served `/metrics` to the revoked token once, in 3 of 3 runs.
- **Cause:** A missing file revokes its tokens at the second read, and the monitoring port read the file only for a scrape.
- **Fix:** It polls the file every second, as the public port does.
- **Cost:** One thread, and one read a second after the first scrape. A replaced file now takes up to a second to revoke a token there too.
- **Test:** `MonitoringServerTest.firstScrapeAfterTheRemovalOfTheTokenFileIsRefused`.
