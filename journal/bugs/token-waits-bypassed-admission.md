# Requests that had waited for a token were not shed

- **Found by** a model tester. One core that was offered 20,000 requests/s with the latest token served them in 420 to 629 ms at p99, against 21 to 24 ms with an old token. The benchmarks' load has no token.
- **Cause:** [Admission](../scoring-admission.md) times a call until it starts to wait. Its scoring then ran from a model loop's queue, which had no limit of time.
- **Fix:** Each such loop has a `ScoringQueue` of its own, in `ResumedReadQueue`. It serves all reads that one step resumes, and sheds once its backlog stops shrinking.
  Ending the waits during an overload would be cheaper, but would give `token_reflected: false` to callers that asked for a long wait.
- **The fix is partial, and costs throughput.** Such a refusal follows the request's decoding, and some follow its wait. The table has that load on an idle machine, with the builds alternating, three runs of two phases each. A request may wait 40 ms for its token.

  | | Before | After |
  |---|--:|--:|
  | Admitted p50, ms | 69 to 187 | 47 to 69 |
  | Admitted p99, ms | 276 to 389 | 98 to 257 |
  | Served per second | 3,560 to 10,789 | 2,618 to 4,712 |

  The replica used only 0.6 to 0.9 of its core afterwards, so it sheds too much. I suspect the 40 ms between a read's admission and its arrival in the queue, but did not measure that.
  A first version delayed these refusals by a second, like those of an exhausted budget. It served as many, and other calls on the connection took up to 2.1 s.
- **Test:** `ResumedReadQueueTest`, which has the queue alone. The path through a replica was checked only by the tester's load.
