# The internal transport

## Problem

At peak a replica relays about 70 MB/s in and out, in messages of about 100 KB, while it scores. The transport must cost
little CPU, must not let a paused peer consume memory or delay others, and must resume soon after a partition heals.

## Choice

Length-prefixed protobuf frames on Netty. gRPC between nodes was not built, so there is no measured comparison with it.
The reference is instead the floor: two blocking sockets with reused direct buffers, no parsing and no timers.

- The I/O thread serializes a message straight into a pooled direct buffer, and only when the socket can take it. Until
  then the queue holds a reference, which all children of a relay share.
- The receiver copies each byte once, into a heap array that the parsed message aliases.
- Each traffic class has its own connection, so a snapshot segment never queues ahead of a heartbeat.

## CPU

`TransportBenchmark BYTES CALLS_PER_SECOND 1`, both ends in one process, ZGC, loopback, on a 32-core virtual machine that
other builds kept at a load of 20 to 45. That load explains the spread.

| Message | Calls/s | CPU per call, both ends | Cores | Floor per call (one run) |
|---|---|---|---|---|
| 100 KB | 700 | 154, 213, 362 us | 0.11 to 0.25 | 91 us |
| 100 KB | 2,000 | 199 us | 0.40 | |
| 100 B | 1,000 | 96, 98, 231 us | 0.10 to 0.23 | 55 us |
| 100 B | 20,000 | 32 us | 0.63 | |
| 100 B | 50,000 | 10 us | 0.51 | |

The wrong guess was that copies would dominate. At relay rates, half or more of the cost is per call: three thread
wake-ups and their system calls. It falls tenfold when calls are frequent enough to share them. Fewer, larger calls are
therefore the remaining lever, not fewer copies.

Some open-loop runs failed. All three at 7,000 calls/s of 100 KB filled the 64 MB send queue. In two of three at 50,000
calls/s of 100 B the server closed the connection, as it does at 65,536 queued frames. The probable cause of both is the
backlog of a cold JVM. Real callers keep far fewer calls in flight, so the bounds were left as they are.

## Recovery after a partition

TCP doubles its retransmission interval during a partition, and a healed connection stays silent until the next attempt.
Measured in a network namespace whose loopback interface was taken down, with a call every 50 ms; one run each:

| Partition | Time to the first response, plain TCP | With `TCP_USER_TIMEOUT` of 2 s |
|---|---|---|
| 1 s | 494 ms | 491 ms |
| 1.6 s | 1,585 ms | 629 ms |
| 4 s | 2,568 ms | 311 ms |
| 7.5 s | 5,929 ms | 928 ms |
| 15 s | 12,291 ms | 576 ms |

The socket option was chosen, with a connect timeout of 1 s. Pings in the protocol were not built: they would work without
epoll, but cost traffic on every connection and would also close connections to a peer that is merely short of CPU.
