# Large probes took the bandwidth of a loading replica

- **Found by** `CatchUpTest`, after a change of ingest had shifted the simulation's random numbers. With 1.5 times the live bandwidth, an empty replica missed its limit.
- **Causes:** The test measured the live rate for 5 s, and got 212 kB/s for a true 243. The remaining 74 kB/s need 72 s for the 5.3 MB of segments, which was the whole limit.
  With the right rate it still failed: a probe of 9 KiB that waited for over a second in the link's queue timed out and was repeated, which took up to 27 of the spare 110 kB/s.
- **Fix:** A late response to a large probe suspends large probes for 5 s, as a timely one does. The test measures for 30 s; its limit has the same formula.
- **Not fixed:** That replica still receives up to 38 kB/s of repeated steps.
- **Cost:** None measured.
- **Test:** `CatchUpTest.emptyReplicaConvergesWithOnlyOneAndAHalfTimesTheLiveBandwidth`.
