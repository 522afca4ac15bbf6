# Module tests that a stall of one or two seconds broke

- **Found by** a model, which read the tests and ran them while it paused their JVMs for up to 3.5 s. In each case the product behaved as designed.
- **Cause:** These tests depend on the product's own timeouts, and their JVMs [shared one scheduler group](tests-starved-by-their-nodes.md) with the whole build.

  | Test | Timeout |
  |---|---|
  | `AdmissionTest`, `TokenWaitsTest` | A connection sheds calls after a backlog of 1 s. |
  | `NettyTransportTest`, `AuthenticationTest` | The kernel drops a connection whose receive window stays closed for 2 s. |
  | `ExternalServicesIT`, `SecurityIT` | A read [starts no round after 1 s](slow-single-reads.md). |
  | `StorageNodeFailureIT` | After a probe of 1 s, a second node ranks with the paused one. |

- **Rejected attempt:** The tests repeated the affected calls, and `DecodedMemoryTest` waited longer. Another model found that this made all of them easier, so they have their original form again.
- **Fix:** The test JVMs of these three modules load `SessionExtension`, and so have scheduler groups of their own.
- **Cost:** A pause of the whole machine can still fail them.
