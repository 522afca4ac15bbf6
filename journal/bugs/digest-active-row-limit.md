# `/v1/digest` refused `active_row_limit` (X6)

**Found by** the stress tester, a model: the documented field got 400, so a scorer's digest was available only over gRPC.

**Cause.** The JSON decoder lists its fields, and lacked this one.

**Fix.** It reads the optional field, at no cost.

**Test.** `HttpApiTest.decodesTheActiveRowLimitOfADigest`.
