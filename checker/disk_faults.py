"""Cuts the power or fills the disks of a loaded local cluster, and checks its event counts. See docs/testing.md."""

import argparse
import random
import shutil
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from checker.history import CheckerError
from checker.local.cluster import LocalCluster, read_cluster_access, reserve_base_port
from checker.local.counted_load import RECOVERY_TIMEOUT_S, CountedLoad
from checker.local.disk_images import DiskImage, persist_random_blocks
from checker.recording.connection import ConnectionPool
from checker.recording.final_read import retry_until_success

_MAX_STALL_S = 0.2
_MAX_SCORING_DELAY_S = 10
# Ledgers that a takeover has recovered stay for log.orphan_delay, which every power loss starts again.
_DISK_BYTES = 16 << 30
_TORN_RECORD_MESSAGES = ("Discarding a torn journal record", "Discarding torn transactions")
# Frequent checkpoints expose truncation and compaction to the faults. The warm-up is the default outside "tuvalu up".
_SETTINGS = ("--set", "checkpoint.interval=10s", "--set", "node.warm_up_requests=true")


@dataclass(frozen=True)
class PowerLoss:
    cluster: LocalCluster
    host: DiskImage
    disks: list[DiskImage]
    generator: random.Random

    def inject_fault(self) -> None:
        # The stall leaves the same unacknowledged entries unsynced on several nodes.
        with self.host.block_writes():
            time.sleep(self.generator.uniform(0, _MAX_STALL_S))
            self.cluster.signal_nodes(self.cluster.get_node_names(), signal.SIGSTOP)
        with ThreadPoolExecutor(len(self.disks)) as executor:
            cached_files = list(executor.map(DiskImage.read_recent_logs, self.disks))
            list(executor.map(DiskImage.shut_down_file_system, self.disks))
        self.cluster.terminate_nodes(self.cluster.get_node_names())
        for disk, cached_contents in zip(self.disks, cached_files, strict=True):
            disk.unmount_image()
            disk.mount_image()
            for file, content in cached_contents.items():
                persist_random_blocks(file, content, self.generator)

    def end_fault(self) -> str:
        with ThreadPoolExecutor(1) as executor:
            started = executor.submit(self.cluster.run_command, "up")
            delay_s = measure_scoring_delay(self.cluster)
            started.result()
        result = f"scoring {delay_s:.1f} s after the shards were loaded"
        if delay_s > _MAX_SCORING_DELAY_S:
            raise CheckerError(f"{result}, expected at most {_MAX_SCORING_DELAY_S} s")
        return result


@dataclass(frozen=True)
class FullDisk:
    cluster: LocalCluster
    disks: list[DiskImage]
    generator: random.Random

    def inject_fault(self) -> None:
        deadline_s = time.monotonic() + self.generator.uniform(4, 10)
        with ThreadPoolExecutor(len(self.disks)) as executor:
            while time.monotonic() < deadline_s:
                list(executor.map(DiskImage.allocate_free_blocks, self.disks))
                time.sleep(0.02)

    def end_fault(self) -> str:
        for disk in self.disks:
            disk.release_allocated_blocks()
        if exited := [name for name in self.cluster.get_node_names() if not self.cluster.is_running(name)]:
            raise CheckerError(f"the full disks terminated {exited}")
        return "no node exited"


def measure_scoring_delay(cluster: LocalCluster) -> float:
    """Returns the seconds from the last shard getting an owner until every replica has scored a request."""
    pool = ConnectionPool(read_cluster_access(cluster.directory))

    def are_shards_owned() -> bool:
        urls = [cluster.get_url(name) for name in cluster.get_node_names("trainer")]
        topology = pool.call_node(urls[0], "/v1/topology", None)
        statuses = filter(None, (pool.call_node(url, "/v1/status", None) for url in urls))
        copies = [copy for status in statuses for copy in [*status["shards"], status.get("dense") or {}]]
        return bool(topology) and sum(copy.get("state") == "owner" for copy in copies) > topology["shard_count"]

    def do_replicas_score() -> bool:
        request = {"user": 0, "candidates": [{"clip": clip, "author": clip, "category": 1} for clip in range(200)]}
        urls = [cluster.get_url(name) for name in cluster.get_node_names("replica")]
        return all(pool.call_node(url, "/v1/score", request) for url in urls)

    retry_until_success(are_shards_owned, RECOVERY_TIMEOUT_S, "loading the shards")
    loaded_at_s = time.monotonic()
    retry_until_success(do_replicas_score, RECOVERY_TIMEOUT_S, "scoring")
    return time.monotonic() - loaded_at_s


def count_torn_records(cluster: LocalCluster) -> int:
    texts = [log.read_text(errors="replace") for log in (cluster.directory / "logs").glob("*.log*")]
    return sum(text.count(message) for text in texts for message in _TORN_RECORD_MESSAGES)


def run_trial(cluster: LocalCluster, load: CountedLoad, fault: PowerLoss | FullDisk, load_s: float) -> str:
    """Returns a line of the report."""
    initial_event_count, initial_torn_count = load.get_acknowledged_event_count(), count_torn_records(cluster)
    with load.send_in_background():
        time.sleep(load_s)
        event_rate = (load.get_acknowledged_event_count() - initial_event_count) / load_s
        fault.inject_fault()
    start_s = time.monotonic()
    outcome = fault.end_fault()
    resent_count = load.resend_unacknowledged()
    load.check_event_counts()
    recovery_s = time.monotonic() - start_s
    cluster.run_command("verify")
    return (
        f"{event_rate:,.0f} events/s, {count_torn_records(cluster) - initial_torn_count} torn records, {outcome},"
        f" {resent_count} batches resent,"
        f" exact counts of {load.get_acknowledged_event_count():,} events after {recovery_s:.0f} s"
    )


def run_trials(arguments: argparse.Namespace, directory: Path) -> None:
    cluster = LocalCluster(arguments.tuvalu, directory / "cluster")
    generator = random.Random(arguments.seed)
    host = DiskImage(directory / "host.ext4", directory / "images", 8 * _DISK_BYTES)
    disks: list[DiskImage] = []
    try:
        base_port = arguments.base_port or reserve_base_port()
        cluster.run_command("up", "--base-port", str(base_port), *_SETTINGS)
        cluster.run_command("down")
        host.mount_point.mkdir()
        host.create_from_directory()
        host.mount_image()
        for name in cluster.get_node_names("coordinator") + cluster.get_node_names("storage"):
            disks.append(DiskImage(host.mount_point / name, cluster.get_data_directory(name), _DISK_BYTES))
            disks[-1].create_from_directory()
            disks[-1].mount_image()
        cluster.run_command("up")
        load = CountedLoad(cluster, arguments.event_rate)
        is_power_loss = arguments.fault == "power-loss"
        fault = PowerLoss(cluster, host, disks, generator) if is_power_loss else FullDisk(cluster, disks, generator)
        for trial in range(1, arguments.trials + 1):
            print(f"Trial {trial}: {run_trial(cluster, load, fault, generator.uniform(6, 12))}", flush=True)
    finally:
        if (cluster.directory / "cluster.json").exists():
            cluster.terminate_nodes(cluster.get_node_names())
        for disk in [*disks, host]:
            disk.unmount_image()


def main() -> int:
    parser = argparse.ArgumentParser(prog="scripts/test-disk-faults", description=__doc__)
    parser.add_argument("fault", choices=["power-loss", "full-disk"])
    parser.add_argument("--trials", type=int, default=20, help="default: 20")
    parser.add_argument("--event-rate", type=float, default=200_000, help="offered events per second; default: 200000")
    parser.add_argument("--seed", type=int, default=1, help="selects the durations and the blocks; default: 1")
    parser.add_argument("--base-port", type=int, help="default: a free range")
    parser.add_argument("--tuvalu", type=Path, default=Path(__file__).resolve().parents[1] / "tuvalu", metavar="PATH")
    arguments = parser.parse_args()
    # SIGTERM then unwinds the stack like SIGINT, which stops the nodes and unmounts the images.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    directory = Path(tempfile.mkdtemp(prefix="tuvalu-disk-faults-"))
    try:
        run_trials(arguments, directory)
    except CheckerError as error:
        print(f"test-disk-faults: {error}. The logs and images are in {directory}", file=sys.stderr)
        return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
