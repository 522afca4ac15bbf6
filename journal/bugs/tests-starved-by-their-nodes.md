# The nodes took the CPU from the tests that drive them

- **Found by** CI.
- **Symptom:** `HealthIT` pauses ZooKeeper's leader for 300 ms at a time, and expects it to resign. Once its followers dropped it first, as they do after 1 s.
- **Cause:** Linux's autogroup scheduling divides the CPU among sessions. Each of about 90 nodes had one, and all test JVMs, commands and scripts shared another. By `/proc/PID/task/*/schedstat`, the acceptance JVMs waited 8 to 11 times as long as they ran, and the nodes about twice. The pausing script also started a `sleep` process during each pause. That probably extended the pause, whose length was not measured.
- **Fix:** `SessionExtension` gives each acceptance JVM a session. The script has its own, and waits with a builtin. No limit or assertion changed.
- **Cost:** None.
