# A storage node responded for the ID that it had replaced

**Found by** a model, by reading. A BookKeeper client that addressed a real storage node by another ID got "no such entry", which a recovery counts as proof.

**Cause.** The handshake proved the cluster only. A replacement waits until the old registration has expired, but a paused client keeps the old address.

**Fix.** The node's HMAC covers its ID. On a mismatch the client disconnects, so the old ID is unreachable. Failing the authentication would end a ledger's writer instead.

**Cost.** The client reads the ID from a private field of BookKeeper.

**Test.** `SecurityIT.refusesClientsWithoutTheSecret`.
