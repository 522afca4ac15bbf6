# The public server

The target is 15,000 gRPC score requests per second per core: 67 µs each, of which the model needs about 30. HTTP/JSON has
to share the port, and every node pays the server's start-up time.

All figures use a fake scorer that spins for 30 µs, one I/O thread, one connection, an open loop, G1 and a 32-core AMD EPYC
virtual machine. They are the last 5 s of 35, as ranges over three runs.

## The library

Commit 507a389 holds the comparison, in `modules/frontend/experiment`. The three alternatives do no authentication,
validation or metrics. The cases ran side by side and kept about 24 cores busy.

| Server | Start, s | At 5,000/s: CPU, µs | Allocation, KB | p99, ms | At 15,000/s |
|---|---|---|---|---|---|
| Armeria 1.35 | 2.0-2.6 | 141-146 | 27 | 3.0-91 | Served 4,600-6,700/s |
| grpc-netty, default thread pool | 0.65-0.74 | 256-261 | 16 | 3.6-3.8 | Needed 2.8 cores; p50 2.6-3.8 s |
| grpc-netty, direct executor | 0.68-0.74 | 116-121 | 15 | 1.7-3.3 | p50 4.3 s once; collapsed to 8,300/s twice |
| **The same with all of our layers** | 0.97-1.02 | 120-125 | 15 | 1.8-3.7 | 64-66 µs; p50 1.0-1.7 ms, p99 8.8-11 ms |

The alternatives' figures at 15,000/s say more about overload than about their speed: a backlog forms while the compiler
warms up, and without shedding it never drains. The column for 5,000/s is the fair comparison.

Armeria would have given both protocols on one port for free, at a fifth more CPU and three times the start-up. With
grpc-netty, the price is one class that uses its internal negotiator API to inspect a connection's first four bytes, and a
small HTTP/1.1 handler. Under TLS the server prefers `http/1.1` in ALPN. Otherwise browsers and curl would choose `h2` and
reach the gRPC handler with JSON.

In a Flight Recorder profile at 13,000/s (one run on a loaded machine), the fake scorer had 59% of the Java samples,
parsing the request 8.5%, and writing frames 12%. Nothing else stood out. The 601 packed IDs are thus about 4 µs to parse, so
a `bytes` column, which every other language's client would have to pack by hand, was not worth trying.

## Overload

| Version | Offered per second | Answered per second | p50 of answers |
|---|---|---|---|
| A byte budget only (one run, loaded machine, two connections) | 17,000 | 11,600-15,700 | 520 ms |
| Shedding by connection backlog (the same conditions) | 22,000 | 9,400-14,500 | 19-28 ms |
| The same, one connection | 25,000 | **231-884** | |
| **Shedding and a client-side throttle** | 30,000 | 18,900-21,100 | 5.3-5.9 ms, p99 10-12 ms |

The first guess was that the budget would see nothing, because scoring is synchronous and the queue is in the client. It did
refuse calls, with 8,192 open: HTTP/2 flow control delays messages but not headers, so the server sees each queued call
start. That makes the backlog measurable, and `BacklogLimiter` bounds it. The flow control window is fixed at 512 KiB, since
requests inside the window are queued unseen.

The second wrong guess was that refusing is cheap enough. A refused call still costs headers, trailers and a reset on both
sides. The client's I/O thread saturated, sent almost no messages, and in one run exhausted its direct memory. The fix is in
the client (`CallLimiter`): after a refusal it fails the excess locally for 200 ms. A client in another language that keeps
offering far more than a connection can serve, with no backoff, can still starve that connection.

## gRPC deadlines

Replacing per-call deadlines with a timing wheel in the client (e1fccbd against bbb800f, alternating) cut the client
process from 72-74 to 59-62 µs per call at 15,000/s, the pacing thread included. The server was expected to gain as well,
and did not: 61-63 against 61-64 µs.

## JSON

A batch of 50,000 events was the worst case, and 30% of its profile was the loop that parses an ID. Its overflow test
branched on each digit's value, which cannot be predicted. Testing the accumulated value first took the batch from 78-197 ms
to 35-65 ms, and 5,000 candidates from 5.2-5.4 ms to 3.2-3.8 ms. The earlier runs had more busy neighbours, so part of that
gain is not the change's. Messages over 48 KiB are decoded and encoded in a separate pool, so that they delay no other
connection of the I/O thread.

## Cost of the interface

Latency runs from the
scheduled send and covers answered requests; CPU time is the whole server process.

| gRPC, 200 candidates, offered per second | Answered per second | CPU per request, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| 5,000 | all | 113-117 | 0.35-0.36 | 3.3-4.3 |
| 15,000 | all | 61-64 | 0.41-0.54 | 6.5-11 |
| 18,000 | all | 54-55 | 0.46-0.52 | 12-40 |
| 30,000 | 19,700-21,200; the rest `OVERLOADED` | 47-50 | 5.0-5.8 | 10-11 |

A request allocates 15 KB, the fake scorer's share included. The cost falls as the rate rises because one wakeup and one
system call then serve several requests.

| HTTP/JSON, one request at a time, 19-digit IDs | p50, ms |
|---|---|
| 1, 500 and 50,000 events | 0.22-0.23, 0.66-0.67, 34-43 |
| 1, 200 and 5,000 candidates | 0.14-0.15, 0.24-0.28, 3.4-4.0 |

```sh
scripts/maven -q -Dquick -DskipTests -pl modules/microbenchmarks -am package
cd modules/microbenchmarks/target
JAVA="java -Xms1g -Xmx1g -XX:ActiveProcessorCount=4 -cp classes:$(cat classpath.txt)"
$JAVA -Dfrontend.io_threads=1 dev.tuvalu.microbenchmarks.frontend.BenchmarkServer 7900 &
$JAVA dev.tuvalu.microbenchmarks.frontend.BenchmarkClient http://127.0.0.1:7900 15000 7 1
$JAVA dev.tuvalu.microbenchmarks.frontend.HttpBenchmark 7900
```
