# A rows call of the documented size failed when its IDs were dormant (T9)

- **Found by** the tables tester, a model. An idle scorer failed 15 of 15 calls for 50,000 dormant IDs, on holders with 3,000 reads/s.
- **Cause:** Every call to a peer had a timeout of 500 ms, whatever its keys. Each retry added its reads to those of the abandoned calls.
- **Fix:** A read of more than 1,024 keys has its own calls, whose timeout grows by 1 ms per key unless the placement marks the peer as slow or omits it. It reads whole shards, so a holder chooses the version and the scorer's other requests do not share its calls. The calls for fewer dormant keys get the same extension, up to 1 s in all.
- **Cost and limits:** If every copy is unresponsive and the controller does not notice, such a read fails that much later. Its hedge waits as long, so a paused holder delays it until the placement shows that. A member of a serving group does not know which keys are dormant, and hedges at once.
- **Tests:** `DiskOverloadTest.scorerReadsMoreKeysThanAHolderSuppliesInThePeerTimeout`, `PeerRowReaderTest.largeReadOutlastsTheCallTimeoutUntilThePlacementMarksItsPeerAsSlow`.
