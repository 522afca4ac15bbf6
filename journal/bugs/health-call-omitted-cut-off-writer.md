# `/v1/health` omitted an idle writer that could not reach the storage nodes

- **Found by** a developer, a model, in simulation. The metric had the cause `node_not_ready`, while the call and the status page were `healthy`.
- **Cause:** The controller [lists such a node as not ready](drain-onto-cut-off-writer.md), but the call replaced that with the readiness in the node's own status.
- **Fix:** The placement has the reason in `Member.lacks_storage`, which a status does not override.
- **Cost:** A field of placement format 4.
- **Test:** `HealthTest.healthCallNamesAnIdleTrainerThatIsCutOffFromStorage`.
