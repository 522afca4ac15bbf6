# The JVMs of the Kafka acceptance tests hung at their exit

- **Found by** a developer, a model.
- **Symptom:** Surefire killed the forks after 30 s, with the shutdown hook of `ConsumerProcesses` in `onExit().join()`.
- **Cause:** Unconfirmed. `Process.onExit` watches a PID, and the hook called it for processes that had exited minutes before, on a machine that reuses its 32,768 PIDs quickly.
- **Fix:** The hook only kills, and `close` waits only for processes that are alive.
- **Cost:** The JVM can exit before the killed processes have.
- **Test:** None, because it is test code.
