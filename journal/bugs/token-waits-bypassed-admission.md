# Requests that had waited for a token were not shed

- **Found by** a model tester. One core that was offered 20,000 requests/s with the latest token served them in 420 to 629 ms at p99, against 21 to 24 ms with an old token. The benchmarks' load has no token.
- **Cause:** [Admission](../scoring-admission.md) times a call until it starts to wait. Its scoring then ran from a model loop's queue, which had no limit of time.
- **Fix:** Each such loop has a `ScoringQueue` of its own, in `ResumedReadQueue`. It serves all reads that one step resumes, and sheds once its backlog stops shrinking.
  Ending the waits during an overload would be cheaper, but would give `token_reflected: false` to callers that asked for a long wait.
- **Cost:** Such a refusal follows the request's decoding, and some follow its wait.
- **Test:** `ResumedReadQueueTest`, which has the queue alone. The path through a replica was checked only by the tester's load.
