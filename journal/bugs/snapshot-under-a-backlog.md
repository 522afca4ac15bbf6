# `snapshot` failed while one shard had a backlog

- **Found by** a tester, a model. While one shard was over 4 s of work behind another, every cut failed until the command's timeout.
- **Cause:** An owner abandoned its alignment after 4 s, because the coordinator made one call with that timeout. The limit protected nothing: the other shards continue as soon as they have reached the target.
- **Fix:** An owner that still progresses responds with `OVERLOADED` after 3 s, and aligns for as long as the coordinator repeats its request. The command waits for the cut for up to `--timeout`.
  One long call was rejected, because a paused owner would have looked like a slow one. No message has changed, and a trainer of the previous release gives up as before.
- **Cost:** A second snapshot waits for the first one's cut. The command notices a paused coordinator of its cut by gRPC's keepalive, after about 20 s in place of 5 s.
- **Test:** `CutTest.snapshotSucceedsWhileOneShardHasABacklog`.
