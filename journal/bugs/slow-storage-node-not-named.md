# The verdict never named a slow storage node

- **Found by** the core tester, a model. In three runs the coordinators logged that a storage node was slow, and the verdict had no `node_slow`.
- **Cause:** A coordinator's report copied each storage node's name and state, but not its `slow` field.
- **Fix:** It copies that field too.
- **Cost:** The verdict stays degraded for up to 5 s after a storage node's last failed request.
- **Test:** `HealthTest.slowStorageNodeIsNamed`.
