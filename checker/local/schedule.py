"""A seeded sequence of faults on a new local cluster, under recorded traffic."""

import contextlib
import random
import shutil
import time
from dataclasses import dataclass
from pathlib import Path

from checker.checks.index import HistoryIndex
from checker.history import SECOND_US, CheckerError, Fault, HistoryWriter, Record, read_history
from checker.local.client_load import run_client_load
from checker.local.cluster import SCORER_NAMES, LocalCluster, read_cluster_access
from checker.local.dormant_faults import DormantFaultInjector
from checker.local.erasure import check_deleted_users_erased
from checker.local.faults import FaultInjector
from checker.local.upgrade_faults import UpgradeFaultInjector
from checker.local.zone_faults import ZoneFaultInjector
from checker.recording.connection import ConnectionPool
from checker.recording.filler_traffic import FillerTraffic
from checker.recording.final_read import retry_until_success
from checker.recording.membership import Membership
from checker.recording.recorder import RecordingSettings, record_history
from checker.restore import RestoreCheck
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
# The memory holds about 17,000 rows, and the disks 450,000, which a run reaches after about 15 minutes.
_DORMANT_OVERRIDES = ["cluster.shards=4", "table.segments=4", "table.max_memory=2M", "table.max_disk=1G"]
# Gives the normal latencies of a slowdown's ratios enough samples.
_STEADY_STATE_S = 6


@dataclass(frozen=True)
class ScheduleSettings:
    """Injects each of fault_names once, or every fault if it is empty. No fault starts after duration_s.

    With next_executable, the faults are the steps of an upgrade to that build, under the Java client's load too.
    """

    seed: int
    topology: str
    zone_count: int | None
    base_port: int
    overrides: list[str]
    fault_names: list[str]
    duration_s: float
    interval_s: float
    next_executable: Path | None


def run_schedule(
    cluster: LocalCluster, schedule: ScheduleSettings, recording: RecordingSettings, path: Path
) -> list[Record]:
    """Starts cluster, records its history under faults into path, stops it, and returns the records."""
    generator = random.Random(schedule.seed)
    has_scorers = schedule.topology == "scorers"
    faults = FaultInjector(cluster, generator, recording.max_lag_s, recording.timeout_s).get_faults(has_scorers)
    disks = DormantFaultInjector(cluster, generator, "holder" if has_scorers else "replica", recording.max_lag_s)
    if recording.has_dormant_rows:
        faults |= disks.get_faults()
    if schedule.zone_count:
        faults |= ZoneFaultInjector(cluster, generator, recording.timeout_s).get_faults()
    if schedule.next_executable:
        faults = UpgradeFaultInjector(cluster, schedule.next_executable, recording.timeout_s).get_faults()
    if unknown_names := set(schedule.fault_names) - faults.keys():
        raise CheckerError(f"unknown faults {sorted(unknown_names)}; expected some of {', '.join(faults)}")
    default_names = list(faults) if schedule.next_executable else generator.sample(list(faults), len(faults))
    fault_names = schedule.fault_names or default_names

    def inject_faults(history: HistoryWriter) -> list[str]:
        load = contextlib.ExitStack()
        try:
            if schedule.next_executable:
                seed_urls = read_cluster_access(cluster.directory).seed_urls
                load.enter_context(run_client_load(cluster.executable, cluster.directory / "api-token", seed_urls))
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
            time.sleep(schedule.interval_s + _STEADY_STATE_S)
            load.close()
            cluster.start_stopped_nodes()
            cluster.run_command("verify")
        except CheckerError as error:
            with contextlib.suppress(CheckerError):
                load.close()
            return [f"at {history.get_time_us() / SECOND_US:.1f} s, {error}", *cluster.unexpected_exits]
        return cluster.unexpected_exits

    overrides = [
        f"serving.max_lag={recording.max_lag_s}s",
        "serving.relay_fanout=2",
        "checkpoint.interval=10s",
        *([f"features.{EXPIRING_FEATURE}.ttl={recording.ttl_s}s"] if recording.ttl_s else []),
        *(_DORMANT_OVERRIDES if recording.has_dormant_rows else []),
        *schedule.overrides,
    ]
    options = [
        f"--base-port={schedule.base_port}",
        *TOPOLOGIES[schedule.topology],
        *([f"--zones={schedule.zone_count}"] if schedule.zone_count else []),
        *(f"--set={override}" for override in overrides),
    ]
    try:
        if any("foreign" in name for name in fault_names):
            cluster.run_command("up", *options)
            _preload_rows(cluster, recording.timeout_s)
            disks.foreign_files = disks.read_files()
            cluster.terminate_nodes(cluster.get_node_names())
            shutil.rmtree(cluster.directory)
        cluster.run_command("up", *options)
        record_history(read_cluster_access(cluster.directory), recording, path, inject_faults)
        records = read_history(path)
        if recording.has_dormant_rows:
            _check_idle_cluster(cluster, disks, HistoryIndex(records), recording.timeout_s)
        return records
    finally:
        if (cluster.directory / "cluster.json").exists():
            cluster.run_command("down")


def _preload_rows(cluster: LocalCluster, timeout_s: float) -> None:
    access = read_cluster_access(cluster.directory)
    membership = Membership(access)
    retry_until_success(membership.refresh_nodes, timeout_s, "discovery of the other cluster's nodes")
    FillerTraffic(access, membership, timeout_s).preload_rows()


def _check_idle_cluster(
    cluster: LocalCluster, disks: DormantFaultInjector, index: HistoryIndex, timeout_s: float
) -> None:
    """Adds a failure of the erasure or the restore to the footer of index. Each command finds every file corrupt."""

    def run_command(*arguments: str) -> None:
        disks.corrupt_all_files()
        cluster.run_command(*arguments)

    assert index.footer
    cluster.unexpected_exits.clear()
    try:
        check_deleted_users_erased(cluster, disks.get_node_names(), index, timeout_s)
        RestoreCheck(read_cluster_access(cluster.directory), index, run_command, timeout_s).check_restore()
        cluster.start_stopped_nodes()
    except CheckerError as error:
        index.footer.failures.append(f"after the final read, {error}")
    index.footer.failures += cluster.unexpected_exits


def _has_read_dormant_keys(cluster: LocalCluster, name: str) -> bool:
    metrics = ConnectionPool(read_cluster_access(cluster.directory)).read_metrics(cluster.get_url(name))
    return metrics["tuvalu_serving_dormant_keys_total"] > 0
