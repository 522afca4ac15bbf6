# `restore --dir COPY` replaced the original cluster's model (O10)

- **Found by** the operator tester, a model.
- **Symptom:** A stopped cluster's directory was copied, and the original started again. A restore into the copy, which had never run, exited with 0 and removed the original's users.
- **Cause:** A copy has the original's ports and credentials, and commands used them without asking whose processes listen there. The same held for `drain`, for `recover`, and for a stopped original beside its running copy.
- **Fix:** Every command that calls the cluster of `--dir`, except `status`, first requires a running process that was started in that directory.
- **Cost and limits:** `--dir` needs to see the nodes' processes. From another PID namespace, use `--url`.
- **Test:** `ClusterFileTest.commandRefusesACopyThatWasNotStarted`.
