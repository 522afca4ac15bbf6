# One deletion at a future clock made a full record refuse new events

- **Found by** a model tester.
- **Cause:** A shard's timestamps also order its deletions, so one in the future raises all later ones, and then that of the truncation. `consume` and `replay` compared events with it.
- **Fix:** If a shard's truncation is later than the reader's clock, the reader takes the median time of the calls that the shard has retained. Restores keep the stored value.
- **Options:** Storing the latest dropped call would store the wrong clock again, and change a format. The earliest retained call can precede a dropped one after a partition's backlog. A trainer that limited the time to its own clock would bring rows back whenever that clock is behind.
- **Cost:** One sort per shard and read, only in that state. Events from before the median are still refused, and so are all earlier ones once the real time has passed the wrong one.
- **Test:** `DeletionRecorderTest`.
