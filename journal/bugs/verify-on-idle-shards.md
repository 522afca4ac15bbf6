# The comparison of copies failed on idle shards

A model's run at full size showed it: after a zone's return, the audit reported "no readable copy" for seven shards of a healthy cluster. The next run's audit passed.

`DigestVerifier` asks for digests from a version ahead of the newest copy, and raised that lead in each attempt, up to 240 versions. An idle shard advances by two a second, so that lead
exceeds the digest's timeout of a minute, and the failed attempt replaced the earlier results. The first three attempts were probably used up by replicas that finished loading one after another; their errors were not recorded.

The lead of a shard now grows only after one of its calls has failed, and an attempt without any digest leaves the previous result in place.
The tests are `DigestVerifierTest.comparesIdleShardsWhileCopiesFinishLoadingOneAfterAnother` and `.keepsTheDigestsOfAnIdleShardWhoseLargestLeadTimesOut`.
