# `replay` failed while the trainers had a long backlog

- **Found by** a model, by reading. It was not run on real processes.
- **Cause:** Its read of the record of deletions waits until the trainers have reached a barrier. A lagging trainer responds with `UNAVAILABLE`, which counted toward the timeout of 5 minutes.
- **Fix:** That response restarts the timeout, as `OVERLOADED` does, and is printed every 30 s.
- **Cost:** The command also waits for a trainer that has its shard and never catches up.
- **Test:** `ReplaySenderTest.waitsForATrainerWithABacklogBeyondTheTimeout`.
