# `verify` passed without comparing a node that returned meanwhile (O6)

- **Found by** the operator tester, a model.
- **Symptom:** A replica was missing when the command began, and back when it ended. It printed 51 of 68 copies and exited with 0.
- **Cause:** The copies came from the topology at the start, and the missing nodes from the verdict at the end.
- **Fix:** The verifier lists the copies again after each comparison, and repeats a shard that has gained one. The command fails for any trainer or replica of the verdict that this last listing lacks, unless it is draining or stopping.
- **Cost and limits:** One more status call per node.
- **Test:** `DigestVerifierTest.comparesANodeThatReturnsDuringTheComparison`.
