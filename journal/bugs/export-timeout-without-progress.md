# `export` gave up at a failover late in a shard's download (E3)

**Found by** the operator tester, a model: with `--timeout=6`, a replica's kill 7 s into a progressing download ended the command at once.

**Cause.** The timeout counted from the start of the shard. The other data commands retry each part by itself.

**Fix.** It counts from the last part that went beyond every earlier attempt. Counting any part would retry for ever when each attempt fails at one segment.

**Cost.** None.

**Test.** `CallsTest` covers the timeout; only the tester's script covers the command.
