# A shard kept too few skip records, or too many

- **Found by** a model tester. With 16 segments, a user with 109,000 later ones had lost her demotion, although 131,072 are promised. With 1,024 segments, all of 220,000 records stayed, far beyond their memory.
- **Cause:** Each segment had its own minimum, of which an eviction took an eighth. That minimum was at least 256 records, which is 262,144 per shard at 1,024 segments.
- **Fix:** A segment keeps its mean part of the 131,072 users and eight standard deviations. That still multiplies the number at many segments, so a full shard of that size evicts across its segments, by the exact order of its users. The shard clock has units of a second, so the latest swipe's time breaks its ties.
- **Rejected:** Fewer deviations. At 1,024 segments, a quarter more records are 2.8 deviations, which one segment in 300 exceeds.
- **Failed attempt:** Only steps with new users evicted, so the last large step of a backlog left 180,000 records.
- **Cost:** A small, full shard sorts its records' times once per 16,000 new users. A shard of few segments keeps up to a tenth more records.
- **Tests:** `SkipRetentionTest.fullShardKeepsAllOfItsLatestUsersAndFewOthers`. `SkipStoreTest` required only the latest 100,000 users, in 36 MB, which 131,072 exceed after their maps have grown. It now requires all of them, in 1.6 slots each.
