# Every JSON acknowledgement gained a field

**Found by** the full CI, before any release. The [fix for trained dead letters](dead-letter-also-trained.md) added an empty `excluded_offsets` to each JSON response with a token.

**Cause.** It was a repeated field of `TokenResponse`, and the JSON printer writes an empty list.

**Fix.** The offsets are in the message `exclusions`, which is absent unless they fence a batch.

**Cost.** The type of field 13 changed, which no release had.

**Test.** `SourceOffsetsTest.fencesABatchWithAnExcludedOffsetAfterFailoverFromLogOrCheckpoint` checks the message. `HttpApiTest` and `HttpConnectionTest` compare the whole JSON response.
