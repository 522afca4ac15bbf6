# Large compressed records exhausted the heap of `consume` (C8)

- **Found by** the clients tester, a model.
- **Symptom:** 1,000 records of 4 MB, which zstd makes small enough for a default topic, caused an `OutOfMemoryError` at every start.
- **Cause:** Kafka limits a fetch by its compressed bytes and a poll by its record count, so one poll decompressed 250 records.
- **Fix:** `PollBudget` counts the bytes in the deserializer and throws at 3 MiB. Kafka then returns the earlier records, and resumes at the refused one. A lower `max.poll.records` would have slowed every topic and bounded nothing.
- **Cost and limits:** One record must still fit in the heap. Kafka calls no deserializer for a record without a key and a value, so the headers of such records are not counted.
- **Test:** `ConsumeIT.trainsCompressedRecordsThatExceedTheHeapInOnePoll`.
