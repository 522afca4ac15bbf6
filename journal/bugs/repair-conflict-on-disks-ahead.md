# `recover` failed on a conflict with a restarting storage node

A lead of the storage tester, a model. The command failed once with `BadVersion`. The rerun then accepted nodes that were already running, which made them exit.

**Cause.** A restarting storage node reported its rollback in `/disks-ahead` while the command cleared that list.

**Fix.** Each change is repeated after a conflict, and removes only the node that it accepted.

**Cost.** None known.

**Test.** `MetadataRollbacksTest`.
