# `verify` failed on a correct cluster of 1,024 shards (X9)

- **Found by** the stress tester, a model.
- **Symptom:** It reported shards without a readable copy, and the nodes answered `/v1/status` with 429 meanwhile.
- **Cause:** All digests were requested at once, and a node's memory for administrative calls fits about 400.
- **Fix:** The verifier compares 128 shards at a time, and reads the copies' versions again before each group.
- **Cost and limits:** A few seconds for each further 128 shards.
- **Test:** `DigestVerifierTest.comparesMoreShardsThanANodeAcceptsAtOnce`.
