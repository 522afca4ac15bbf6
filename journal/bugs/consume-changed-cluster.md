# A running consumer ignored the deletions of a successor cluster (L2)

- **Found by** the clients tester, a model.
- **Symptom:** A load balancer was switched to a new, restored cluster under a running consumer. It then trained the records of 100 users that were deleted there.
- **Cause:** The consumer kept the first cluster's barrier, whose offsets exceed the new logs, so no fence applied to its batches.
- **Fix:** The consumer compares the cluster's ID with the first one before each attempt of a batch and after each poll, and exits when it differs.
- **Cost and limits:** The consumer must be restarted after such a switch, which its supervisor does.
- **Test:** `ClusterIdCheckTest`.
