# `recover` did not wait for a storage node that joined after the coordinators' backup

**Found by** a model, from the code, and shown on real processes. `recover` named a fifth storage node as having refused the restored metadata, and finished without it.
Nothing more was lost in that run, but a repair discards what it cannot read, and such a node can have the last copy.

**Cause.** The repair waits for the accepted members, and the restored metadata did not list that node.

**Fix.** A node that refuses the metadata first adds itself to the members. A start on an empty directory replaces it, as it does any member.

**Cost.** That node must start before the repair can continue.

**Test.** `MetadataRollbackIT.acceptedNodeThatJoinedAfterTheBackupIsListedUntilItIsReplaced`.
