# Batch IDs that differed in an unpaired surrogate counted as one (X7)

**Found by** the stress tester, a model. Of three batches with equal events and such IDs, two were acknowledged as duplicates.

**Cause.** UTF-8 encodes an unpaired surrogate as a question mark, both in the fingerprint and in the Java client's protobuf serialization.

**Fix.** Nodes refuse such a batch ID or source name, and `TuvaluClient` refuses any such string in a write. Lengths count code points.

**Cost.** Requests with such a string, which were accepted, fail.

**Tests.** `BatchIdTest` and `TuvaluClientTest.refusesAWriteWithAnUnpairedSurrogate`.
