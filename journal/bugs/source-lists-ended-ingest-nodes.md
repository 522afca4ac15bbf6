# Concurrent lists of sources ended every ingest node

- **Found by** a model tester. With 7 MiB of source state, 1,000 `ListSources` calls with a `read` token exhausted each ingest node's direct memory.
- **Cause:** A call was charged 64 KiB whatever its response, and each collected and encoded a list of its own.
- **Fix:** Any call's response beyond its estimate and 64 KiB is charged before it is encoded, and is `OVERLOADED` if it does not fit. A node collects one list at a time, which the waiting calls with an equal `at_token` share.
- **Cost:** A call may wait for the listings before its own.
- **Test:** `LargeResponseTest`.
