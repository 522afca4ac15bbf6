# The runbook forbade a rolling change of `serving.copies`

- **Found by** a model, as a lead, which a run on real processes confirmed.
- **Cause:** The change restarts every coordinator, and the verdict has the cause `settings_differ` from the first restart until the last. The runbook allowed a coordinator's restart only under the verdict `healthy`. A full table, with `rows_evicted`, never has that verdict either.
- **Fix:** The runbook excepts both causes, which say nothing about durable state.
- **Test:** None; only documentation changed.
