# The list of changes misreported outages (M2)

- **Found by** the monitoring tester, a model.
- **Symptom:** The newest entry on a dead node was "No longer slow". A loss of the coordinators' quorum had no entry, or one on storage nodes.
- **Cause:** Entries are differences between consecutive placements. A missing node loses its other conditions, and without a quorum no placement is written.
- **Fix:** No condition is reported as ended for a missing node.
- **Cost:** None known.
- **Test:** `ChangeHistoryTest`. The loss of the quorum has [its own entry](change-history-quorum-loss.md).
