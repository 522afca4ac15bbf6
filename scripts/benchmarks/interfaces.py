"""Times events and scoring through every interface, on a temporary local cluster.

Usage: python3 scripts/benchmarks/interfaces.py default|hashed|strings|production EVENT_COUNT [CASE_PATTERN]

It needs the Python package, pandas, pyarrow and JAVA_HOME. KAFKA_CLASS_PATH has the jars of a broker; without it,
Kafka is omitted. Each line has a case's wall time, and the CPU time of the caller and of the ingest nodes or replicas.
"""

import contextlib
import http.client
import json
import os
import re
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd

import tuvalu

BENCHMARKS = Path(__file__).resolve().parent
TUVALU = os.environ.get("TUVALU", BENCHMARKS.parents[1] / "tuvalu")
JAVA = Path(os.environ["JAVA_HOME"], "bin/java")
KAFKA_ADDRESS = "127.0.0.1:7700"
BATCH_EVENTS, CONCURRENT_BATCHES, CALL_COUNT, CANDIDATE_COUNT = 1000, 8, 500, 200

schema, event_count, case_pattern = sys.argv[1], int(sys.argv[2]), "".join(sys.argv[3:])


def run_tuvalu(*arguments: object) -> str:
    result = subprocess.run([TUVALU, *map(str, arguments)], capture_output=True, text=True)
    return result.stdout if result.returncode == 0 else sys.exit(result.stderr)


def generate_events() -> pd.DataFrame:
    random = np.random.default_rng(1)

    def draw_ids(id_count: int, count: int = event_count) -> Any:
        ranks = (id_count ** random.random(count)).astype(np.int64)
        # Applications often have hashes or Snowflake IDs, of 19 digits.
        return ranks if schema == "default" or id_count < 1000 else ranks * 0x5851F42D4C957F2D & (2**63 - 1)

    def draw_lists(id_count: int, max_length: int) -> Any:
        ends = random.integers(0, max_length + 1, event_count).cumsum()
        return np.split(draw_ids(id_count, ends[-1]), ends[:-1])

    clips = draw_ids(2_000_000)
    events = pd.DataFrame({"user": draw_ids(500_000), "clip": clips, "author": clips % 200_000, "category": clips % 61})
    if schema == "strings":
        events = events.apply(lambda column: f"{column.name}-" + column.astype(str))
    if schema != "production":
        return events.assign(action=random.choice(["skip", "view"], event_count))
    sizes = {"device": 200, "country": 200, "network": 4, "surface": 3, "hour": 24, "sound": 10**6, "upload_type": 10}
    rates = {"finish": 0.33, "like": 0.015, "share": 0.0025, "follow": 0.0015}
    return events.assign(
        history=draw_lists(2_000_000, 40),
        tags=draw_lists(100_000, 6),
        **{name: draw_ids(size) for name, size in sizes.items()},
        **{
            name: random.exponential(30, event_count).round(1) for name in ("position", "duration", "age", "watch_time")
        },
        **{name: (random.random(event_count) < rate).astype(int) for name, rate in rates.items()},
    )


def read_cpu_seconds(pids: Iterable[int]) -> float:
    """Includes the children that a process has waited for."""
    fields = [Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:15] for pid in pids]
    return sum(int(ticks) for process in fields for ticks in process) / os.sysconf("SC_CLK_TCK")


def time_case(name: str, count: int, run_case: Callable[[], object], *, is_warmed_up: bool = True) -> None:
    if not re.search(case_pattern, name):
        return
    role = "replica" if name.startswith("score") else "ingest"
    groups = [[os.getpid(), java.pid], [node["pid"] for node in nodes if node["role"] == role]]
    for _ in range(1 + is_warmed_up):
        client.get_rows("category", [1], min_token=client.create_barrier(), max_wait_ms=60_000)
        start = [time.monotonic(), *map(read_cpu_seconds, groups)]
        run_case()
    costs = (np.array([time.monotonic(), *map(read_cpu_seconds, groups)]) - start) * 1e6 / count
    print(f"{name:16}", *(f"{cost:.{1 if cost < 100 else 0}f}" for cost in costs), flush=True)


def post_bodies(role: str, call: str, bodies: list[str], connection_count: int = 1) -> None:
    """Each body lacks its first brace, so that a batch ID can precede it."""
    urls = [node["url"].removeprefix("http://") for node in nodes if node["role"] == role]

    def post_share(index: int) -> None:
        with contextlib.closing(http.client.HTTPConnection(urls[index % len(urls)])) as connection:
            for body in bodies[index::connection_count]:
                body = (f'{{"batch_id": "{uuid.uuid4()}",' if call == "events" else "{") + body
                status = 429
                while status == 429:
                    connection.request("POST", f"/v1/{call}", body.encode(), {"Authorization": f"Bearer {api_token}"})
                    response = connection.getresponse()
                    status, content = response.status, response.read()
                assert status == 200, content

    with ThreadPoolExecutor(connection_count) as executor:
        list(executor.map(post_share, range(connection_count)))


def run_java(case: str) -> None:
    print(case, file=java.stdin, flush=True)
    wait_for_java()


def wait_for_java() -> None:
    assert java.stdout and java.stdout.readline() == "\n", Path("java.log").read_text()


def start_broker(class_path: str) -> subprocess.Popen[bytes]:
    Path("kafka.properties").write_text(
        "process.roles=broker,controller\nnode.id=1\ncontroller.quorum.voters=1@127.0.0.1:7701\nlog.dirs=kafka\n"
        f"controller.listener.names=CONTROLLER\nlisteners=PLAINTEXT://{KAFKA_ADDRESS},CONTROLLER://127.0.0.1:7701\n"
        "offsets.topic.replication.factor=1\noffsets.topic.num.partitions=1\ngroup.initial.rebalance.delay.ms=0\n"
    )
    command = [str(JAVA), "-Xmx1g", "--class-path", class_path]
    options = ["format", "--cluster-id=dHV2YWx1LWJlbmNobWFyaw", "--config=kafka.properties"]
    subprocess.run([*command, "kafka.tools.StorageTool", *options], check=True, capture_output=True)
    return subprocess.Popen(
        [*command, "kafka.Kafka", "kafka.properties"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )


with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory), contextlib.ExitStack() as resources:
    config = "".join(f"features.{name}.id_type = string\n" for name in ("user", "clip", "author", "category"))
    if schema != "strings":
        config = run_tuvalu("bench", "--schema", "production", "--print-config") if schema == "production" else ""
    Path("schema.conf").write_text(config)
    resources.callback(run_tuvalu, "down", "--dir=cluster")
    run_tuvalu("up", "--dir=cluster", "--config=schema.conf", "--replicas=1", "--set=node.max_warm_up=0s")
    description = json.loads(Path("cluster/cluster.json").read_text())
    nodes, api_token = description["nodes"], description["api_token"]
    client = resources.enter_context(tuvalu.Client.connect_local("cluster", read_timeout=60))
    topology = client.fetch_topology()

    events = generate_events()
    objectives = list(topology.objectives)
    nested = (
        events.drop(columns=objectives).assign(labels=pd.Series(events[objectives].to_dict("records")))
        if objectives
        else events
    )
    nested.to_json("events.jsonl", orient="records", lines=True)
    lines = Path("events.jsonl").read_text().splitlines()
    events.to_parquet("events.parquet")
    lists = [feature.name for feature in topology.features if feature.max_ids]
    flat = events.assign(**{name: [" ".join(map(str, ids.tolist())) for ids in events[name]] for name in lists})
    flat.to_csv("events.csv", index=False)
    flat[:CALL_COUNT].to_csv("small.csv", index=False)

    ingest = next(node for node in nodes if node["role"] == "ingest")
    libraries = next(a for a in Path(f"/proc/{ingest['pid']}/cmdline").read_text().split("\0") if a.endswith("/lib/*"))
    command = [
        str(JAVA),
        "-XX:+UseParallelGC",
        "-Xmx12g",
        "--class-path",
        libraries,
        str(BENCHMARKS / "InterfaceLoad.java"),
    ]
    command += ["events.jsonl", ingest["url"], api_token, KAFKA_ADDRESS]
    java_log = resources.enter_context(Path("java.log").open("w"))
    java = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=java_log, text=True)
    resources.callback(java.kill)
    wait_for_java()

    print(f"{schema}, us per event or call: wall, caller, server")
    batches = [f'"events": [{",".join(lines[i : i + BATCH_EVENTS])}]}}' for i in range(0, event_count, BATCH_EVENTS)]
    time_case("HTTP", event_count, lambda: post_bodies("ingest", "events", batches, CONCURRENT_BATCHES))
    time_case("gRPC", event_count, lambda: run_java("batches"))
    time_case("Java", event_count, lambda: run_java("events"))
    time_case("Python", event_count, lambda: client.send_events(events), is_warmed_up=False)
    for name, count in [("small.csv", 1), *((f"events.{kind}", event_count) for kind in ("csv", "parquet", "jsonl"))]:
        time_case(
            name, count, partial(run_tuvalu, "replay", name, "--dir=cluster", f"--replay-id={name}"), is_warmed_up=False
        )
    if "KAFKA_CLASS_PATH" in os.environ and re.search(case_pattern, "Kafka small, Kafka large"):
        resources.callback(start_broker(os.environ["KAFKA_CLASS_PATH"]).kill)
        for name, count in [("small", 1), ("large", event_count)]:
            run_java(name)
            options = [f"--bootstrap-servers={KAFKA_ADDRESS}", f"--topic={name}", f"--group={name}", "--stop-at=end"]
            time_case(
                f"Kafka {name}", count, partial(run_tuvalu, "consume", "--dir=cluster", *options), is_warmed_up=False
            )

    records = [json.loads(line) for line in lines[:CALL_COUNT]]
    singles = [f'"events": [{line}]}}' for line in lines[:CALL_COUNT]]
    time_case("single HTTP", CALL_COUNT, lambda: post_bodies("ingest", "events", singles), is_warmed_up=False)
    time_case("single Java", CALL_COUNT, lambda: run_java("single"), is_warmed_up=False)
    time_case(
        "single Python", CALL_COUNT, lambda: [client.send_events([event]) for event in records], is_warmed_up=False
    )

    request = {feature.name: records[0][feature.name] for feature in topology.features if feature.request_side}
    candidates = events[[feature.name for feature in topology.features if not feature.request_side]][:CANDIDATE_COUNT]
    body = json.dumps(request | {"candidates": json.loads(candidates.to_json(orient="records"))})[1:]
    time_case("score HTTP", CALL_COUNT, lambda: post_bodies("replica", "score", [body] * CALL_COUNT))
    time_case("score gRPC", CALL_COUNT, lambda: run_java("prebuilt"))
    time_case("score Java", CALL_COUNT, lambda: run_java("score"))
    time_case(
        "score Python", CALL_COUNT, lambda: [client.score_candidates(request, candidates) for _ in range(CALL_COUNT)]
    )
