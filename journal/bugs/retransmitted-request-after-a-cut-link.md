# TCP delivered an abandoned request after the retry horizon (W4)

**Found by** the second ingest tester, a model, with a horizon of 30 s and a link that was cut for 45 s. An HTTP client had closed its connection and repeated the batch on
another node, and the batch was trained twice.

**Cause.** The client's kernel kept retransmitting, and the node kept the idle connection for ten minutes.

**Fix.** An ingest node sets TCP keepalive and a user timeout on each public connection. The kernel drops it after half of the horizon without a packet from the peer,
within 10 s to 5 minutes, and resets a later retransmission.

**Not covered.** A horizon of about 10 s or less, a proxy that holds the request, and a cut during the handshake, whose state Linux keeps for about a minute.

**Cost.** One probe per idle connection and minute, at the default horizon.

**Test.** `StaleConnectionTest.dropsTheConnectionOfAnUnreachablePeerWithinHalfOfTheRetryHorizon` checks the socket's options.
