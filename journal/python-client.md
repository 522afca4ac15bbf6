# The Python client

## The problem

Python users had an example that called one node without retries. A package must keep two promises that data frames make hard: an ID is never rounded, and an event is trained once.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where the messages come from | Commit the generated files and check them in CI; copy the `.proto` files; generate in the build | The build. `pyproject.toml` is at the root, so that a git URL needs no subdirectory and an sdist can include the only `.proto` files. The cost is `grpcio-tools` as a build dependency. |
| Nullable integer columns | `np.asarray(column)` | It returns floats as soon as one value is null. The client removes the nulls first, with the column's own methods, so it imports no data frame library. |
| Floats as IDs | Refuse all, as JSON does; accept those below 2^53 | Accept those. `read_csv` makes floats of every integer column with a gap, and no other integer rounds to such a value. |
| NaN as a number or label | Missing; an error | An error, as in files, because it usually comes from a defect. A pandas column has no other null, so there it is missing. |
| Cutting a large table | By the cluster's limits; by constants | Constants, lowered only where a cluster needs it. The limits change with the schema, and other cuts would make a repeated `batch_id` train twice. |
| Batches in flight | Several; one | One. A failure then leaves a saved prefix and one uncertain batch, which a caller can understand. |
| Routing a batch to its leader | Compute the routing hash | Not built. It needs MurmurHash3 and each string's SHA-256, and saves one hop between ingest nodes. |
| Hedging | Blocking calls with a short timeout; futures | Futures, so that a paused replica costs a hedge delay and not a timeout. gRPC starts a thread for a future on an idle channel: on an overloaded VM, a call took 3.5 and 3.9 ms of CPU against 1.2 and 1.9. |

## Fork

I expected that closing the channels before a fork, or gRPC's own fork support, would suffice. With grpcio 1.78 from conda-forge, these many of 8 children hung in their first call, past its deadline:

| Before the fork | Default | `GRPC_ENABLE_FORK_SUPPORT=0` | `=1` |
|---|--:|--:|--:|
| Nothing | 8 | 8 | 8 |
| Close the channel | 7 | 7 | 8 |
| Close it, and wait 0.3 s | 0 | 0 | 8 |

A child worked whenever gRPC's threads had ended. No public call reports that, so the fork handler reads the threads' names from `/proc`, and the child raises an error if they remained.
The same experiment showed that a call whose channel is closed can end with the status OK and no response, which now counts as `UNAVAILABLE`.
