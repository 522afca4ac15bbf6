"""A seeded sequence of faults on a new local cluster, under recorded traffic."""

import random
import re
import time
from dataclasses import dataclass
from pathlib import Path

from checker.history import SECOND_US, CheckerError, Fault, HistoryWriter
from checker.local.cluster import SCORER_NAMES, LocalCluster, read_cluster_access
from checker.local.faults import FaultInjector
from checker.recording.connection import TRANSPORT_ERRORS, ConnectionPool
from checker.recording.final_read import retry_until_success
from checker.recording.recorder import RecordingSettings, record_history
from checker.workload import EXPIRING_FEATURE

TOPOLOGIES = {
    "full": ["--replicas", "3"],
    "partitioned": ["--replicas", "4", "--set", "serving.copies=2"],
    # A scorer stores 8 rows per shard, fewer than the hot rows, so most reads need a holder.
    "scorers": [
        "--replicas=6",
        "--set=serving.copies=2",
        f'--set=serving.scorers="{"|".join(SCORER_NAMES)}"',
        "--set=serving.active_rows=32",
        "--set=cluster.shards=4",
        "--set=table.segments=1",
    ],
}


@dataclass(frozen=True)
class ScheduleSettings:
    """Injects each of fault_names once, or every fault if it is empty. No fault starts after duration_s."""

    seed: int
    topology: str
    base_port: int
    overrides: list[str]
    fault_names: list[str]
    duration_s: float
    interval_s: float


def run_schedule(cluster: LocalCluster, schedule: ScheduleSettings, recording: RecordingSettings, path: Path) -> None:
    """Starts cluster, records its history under faults into path, and stops it."""
    generator = random.Random(schedule.seed)
    has_scorers = schedule.topology == "scorers"
    faults = FaultInjector(cluster, generator, recording.max_lag_s, recording.timeout_s).get_faults(has_scorers)
    if unknown_names := set(schedule.fault_names) - faults.keys():
        raise CheckerError(f"unknown faults {sorted(unknown_names)}; expected some of {', '.join(faults)}")
    fault_names = schedule.fault_names or generator.sample(list(faults), len(faults))

    def inject_faults(history: HistoryWriter) -> list[str]:
        try:
            if has_scorers:
                retry_until_success(
                    lambda: all(_has_read_dormant_keys(cluster, name) for name in SCORER_NAMES),
                    recording.timeout_s,
                    "a read of dormant keys on each scorer",
                )
            for name in fault_names:
                time.sleep(schedule.interval_s)
                start_us = history.get_time_us()
                if start_us > schedule.duration_s * SECOND_US:
                    break
                print(f"{start_us / SECOND_US:6.1f} s: {name}", flush=True)
                fault = Fault(description=name, start_us=start_us, end_us=start_us)
                try:
                    faults[name](fault)
                finally:
                    fault.end_us = history.get_time_us()
                    if fault.is_single_failure:
                        fault.description += f" ({fault.nodes[0]})"
                    history.append_record(fault)
            time.sleep(schedule.interval_s)
            cluster.start_stopped_nodes()
            cluster.run_command("verify")
        except CheckerError as error:
            return [f"at {history.get_time_us() / SECOND_US:.1f} s, {error}", *cluster.unexpected_exits]
        return cluster.unexpected_exits

    overrides = [
        f"serving.max_lag={recording.max_lag_s}s",
        "serving.relay_fanout=2",
        "checkpoint.interval=10s",
        *([f"features.{EXPIRING_FEATURE}.ttl={recording.ttl_s}s"] if recording.ttl_s else []),
        *schedule.overrides,
    ]
    options = [*TOPOLOGIES[schedule.topology], *(f"--set={override}" for override in overrides)]
    try:
        cluster.run_command("up", "--base-port", str(schedule.base_port), *options)
        record_history(read_cluster_access(cluster.directory), recording, path, inject_faults)
    finally:
        if (cluster.directory / "cluster.json").exists():
            cluster.run_command("down")


def _has_read_dormant_keys(cluster: LocalCluster, name: str) -> bool:
    pool = ConnectionPool(read_cluster_access(cluster.directory))
    try:
        _, metrics = pool.send_request(cluster.get_url(name), "/metrics", None, timeout_s=5)
    except TRANSPORT_ERRORS:
        return False
    match = re.search(rb"^tuvalu_serving_dormant_keys_total\S* (\S+)", metrics, re.MULTILINE)
    return match is not None and float(match[1]) > 0
