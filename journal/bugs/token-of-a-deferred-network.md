# A token stayed reflected while the dense network lacked it

- **Found by** a tester, which is a model. All trainers were killed while a periodic network was deferred. Scores had `token_reflected: true` 10 s later, and changed when the trainers returned.
- **Cause:** A step's deferred offsets counted for tokens until the next step, however late that was.
- **Fix:** They count for one second after the copy has applied that step, which is the longest deferral of a running owner. After that only the watermarks do.
- **Second find,** by another model: with the ingest nodes down, a restarted trainer kept such a token reflected for 50 s. A new owner repeated its predecessor's deferred offsets in each step, which renewed the second.
  It now writes only those of its own gradients, so after a takeover such a token waits until the workers have pushed again.
- **Limits:** The second starts with the copy's last step, so an owner that fails at the end of a deferral leaves up to two.
- **Cost:** One comparison per shard and read.
- **Test:** `PeriodicDenseNetworkTest.tokenIsNotReflectedOnceTheNetworkHasLackedItForOverASecond`.
