# A snapshot under a running consumer trained its window twice after a restore (K9)

- **Found by** the clients tester, a model.
- **Symptom:** After `restore --rewind-sources`, about a tenth of the users had an event count of 2.
- **Cause:** The offsets were read before the rows, and the rows in parts while the sources advanced. No offset then matched all rows.
- **Fix:** `snapshot` stores the pseudo-source `#hold/ID` in every partition, whose leader refuses the batches of sources with `OVERLOADED` until its removal. Being stored, the hold survives a takeover. The command renews it every 4 s, and a leader removes it 20 s after the last renewal or its own takeover. The snapshot fails if any offset differs before and after the rows. No stored format changes.
- **Cost and limits:** Records from Kafka wait for the whole snapshot, and for 20 s after a killed one. Other events are not held. A snapshot of an earlier release keeps its overlap, which `restore` reports.
- **Test:** `SourceHoldsTest`, and the two tests of snapshots in `RestoredSourcesTest`.
