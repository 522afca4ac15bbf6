# A client that reached only a slow coordinator kept replacing its session

**Found by** a model, by reading.

**Cause.** A client tries to leave a coordinator that is reported as slow. When the other two refused, it took that for an election and expired its session, about once a second.

**Fix.** Refusals end a session only while its own probe is unanswered.

**Cost.** None.

**Test.** `FailoverZooKeeperIT.sessionOnASlowServerIsKeptWhileTheOthersRefuse`.
