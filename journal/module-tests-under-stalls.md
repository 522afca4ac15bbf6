# Module tests that a stall of one or two seconds broke

**Found by** a model, which read the tests and ran them while it paused their JVMs for up to 3.5 s. In each case the product behaved as designed.

| Test | Cause | Change | Seen failing |
|---|---|---|---|
| `AdmissionTest.scoresWhileThousandsOfGrpcMessagesAreUnfinished` | A backlog of 1 s sheds calls, so their number never reached 4,200. | It opens further calls until 4,200 are in flight. | Yes |
| `TokenWaitsTest.servesOtherTokensDuringThousandsOfLongWaitsAndThenCompletesThose` | The same shedding refused a part of the burst. | It resends a call after that refusal, or the client's throttling, only. | Yes |
| `NettyTransportTest`'s two large transfers, and that of `AuthenticationTest` | The kernel drops a connection whose receive window stays closed for 2 s. | A transfer is repeated only after `UNAVAILABLE` and a measured pause of the JVM. | `NettyTransportTest` |
| `ExternalServicesIT.sendsNoBatchReadToExternalBookies`, `SecurityIT`'s read with TLS | A read [starts no round after 1 s](slow-single-reads.md), and its first round has one entry. | A short read is repeated. A batch read would always be short. | No |
| `StorageNodeFailureIT.pausedNodeDegradesItsLedgersAndIsAvoided` | After a probe of 1 s, a second node ranks with the paused one for 5 s. | Its ten ledgers are created while the paused node is the only unhealthy one. | Yes, with a second node paused for 1.6 s |
| `DecodedMemoryTest` | A JVM's first call had Awaitility's default timeout of 10 s. | It has the fixture's timeout of 60 s. | No |

**Cost.** None without a stall.
