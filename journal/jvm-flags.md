# JVM flags and start-up

## The collector

Replicas, trainers and ingest nodes keep about a gigabyte of recent log entries on the heap. Every entry survives for
seconds, which is the worst case for a collector that copies young objects during a pause.

`TransportBenchmark 100000 700 10000` reproduces that: 70 MB/s of messages, of which the last 1 GB stays reachable.
`-Xmx3g -XX:ActiveProcessorCount=4`, 15 s after 15 s of warm-up, three rounds with the variants side by side, on a 32-core
machine at a load of 17 to 34:

| Flags | Call latency p99, ms | Maximum, ms | Cores |
|---|---|---|---|
| G1 | 213, 453, 15 | 357, 585, 93 | 0.35, 0.43, 0.27 |
| G1, `MaxGCPauseMillis=5` | 17, 102, 6 | 113, 184, 31 | 0.25, 0.23, 0.26 |
| **ZGC** | 1.9, 12, 2.4 | 12, 37, 13 | 0.23, 0.25, 0.26 |
| ZGC, `-Xms3g` | 1.6, 5.0, 1.9 | 13, 23, 11 | 0.21, 0.18, 0.26 |

ZGC was expected to cost more CPU, and did not. `-Xms` helps a little, but would commit every heap of a local cluster in
full, so it is left to `TUVALU_JAVA_OPTS`. The coordinators' Serial collector and the storage nodes' G1 were not compared
with alternatives: their heaps are small and their bulk data is off-heap.

### One core

I expected ZGC's concurrent threads to hurt a replica with one core. Two groups of eight such replicas ran side by side on an
idle 32-core machine, at 100 requests/s each and 200,000 events/s, three times, with the warm-up of the request path:

| Collector | Scoring p50, ms | p99, ms | Cores of the eight |
|---|---|---|---|
| **ZGC** | 1.9, 1.4, 1.5 | 71, 43, 81 | 2.6, 2.2, 2.4 |
| Serial, `-Xmn32m -XX:MaxTenuringThreshold=1` | 1.7, 1.4, 1.5 | 115, 56, 203 | 2.5, 2.4, 2.5 |

The generator shared cores with cold trainers and ran up to 122 ms late at p99, so the tails mean little. Serial gained
nothing, and the flags stay independent of the core count.

## Class data sharing: rejected

`tuvalu status` loads 5,700 classes. A static archive of them cut its CPU time from 2.7 s to 2.0 s, but took 6.9 s to dump
(one run each, on a loaded machine). Every build would pay that, and each role needs its own class list from a training
run, so the first start of a checkout would become slower. Short commands and coordinators use only the C1 compiler instead.

## Start-up on two cores

`tuvalu up` took 16 to 17 s on the loaded 32-core machine. Confined to two of its cores it took 95 s, and the logs showed
ZooKeeper elections, sessions and heartbeats timing out for lack of CPU. The guess was that starting coordinators, then
storage nodes, then the rest would avoid that. One run of each variant, while other work kept the machine's load near 200:

| Launch order | Default compilers | C1 only, in every node |
|---|---|---|
| All at once | 99 s | 83 s |
| In stages | 111 s | 88 s |

Stages gained nothing and were removed, although a machine this busy could hide a gain. C1 alone saves the 20 s of CPU that
C2 takes, but it does not compile the Vector API to vector instructions, so trainers and replicas keep C2. The largest cost
is the main threads' own start-up: about 50 s of CPU over 13 processes, half of it in the kernel.

## Building from a copy

`./tuvalu` could run Maven in the checkout, which would be incremental. That replaces jars under running nodes, races with
a developer's own build, and leaves classes that a later lint build takes for already checked. It compiles a copy instead,
into a directory named by the hash of the sources. Each change then costs a full build, 23 to 40 s on the loaded 32-core
machine. With unchanged sources, `./tuvalu --version` took 0.3 s.
