"""The faults of whole zones. A zone without power or network sends no TCP reset, so SIGSTOP begins each outage."""

import contextlib
import functools
import random
import signal
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from checker.history import CheckerError, Fault
from checker.local.cluster import LocalCluster, read_cluster_access
from checker.recording.connection import ConnectionPool
from checker.recording.final_read import retry_until_success

ZONE_COUNT = 3
_ISOLATION_S = 4
_PROBE_TIMEOUT_S = 1
# Enough batches to reach every partition of the default configuration.
_PROBE_BATCH_COUNT = 24
_PROBE_EVENT = {"user": 1, "clip": 1, "author": 1, "category": 1, "action": "like"}


class ZoneFaultInjector:
    """Each fault requires service without the lost zone, and returns when every node is ready again."""

    def __init__(self, cluster: LocalCluster, generator: random.Random, timeout_s: float) -> None:
        self._cluster = cluster
        self._generator = generator
        self._timeout_s = timeout_s

    def get_faults(self) -> dict[str, Callable[[Fault], None]]:
        return {
            "kill-zone": functools.partial(self._lose_zone, False),
            "destroy-zone": functools.partial(self._lose_zone, True),
            "isolate-zone": functools.partial(self._isolate_zone, False),
            "isolate-destroy-zone": functools.partial(self._isolate_zone, True),
            "kill-zone-destroy-another": self._lose_two_zones_in_turn,
            "kill-zone-restart-writers": functools.partial(self._restart_during_outage, ("trainer", "ingest")),
            "kill-zone-restart-stores": functools.partial(self._restart_during_outage, ("storage", "coordinator")),
        }

    def _lose_zone(self, destroys_disks: bool, fault: Fault) -> None:
        with self._run_outage(self._choose_zones(1)[0], destroys_disks, fault):
            pass

    def _lose_two_zones_in_turn(self, fault: Fault) -> None:
        """The second zone is destroyed as soon as the first is ready, so it has two copies of the outage's ledgers."""
        first_zone, second_zone = self._choose_zones(2)
        with self._run_outage(first_zone, False, fault):
            self._wait_until_unregistered(first_zone)
            time.sleep(3)
        with self._run_outage(second_zone, True, fault):
            pass

    def _restart_during_outage(self, roles: tuple[str, ...], fault: Fault) -> None:
        """Restarts once the zone's storage nodes are unregistered, from when new ledgers span two zones."""
        zone = self._choose_zones(1)[0]
        with self._run_outage(zone, False, fault):
            self._wait_until_unregistered(zone)
            for role in roles:
                name = self._generator.choice(self._list_other_nodes(zone, role))
                fault.nodes.append(name)
                self._cluster.terminate_nodes([name], signal.SIGTERM)
                self._cluster.run_command("start", name)
                self._wait_for_service(zone)

    def _isolate_zone(self, destroys_disks: bool, fault: Fault) -> None:
        """Pauses the other zones, which the remaining one cannot tell from its own isolation."""
        zone = self._choose_zones(1)[0]
        other_names = self._list_other_nodes(zone)
        fault.nodes += self._cluster.get_node_names()
        self._cluster.signal_nodes(other_names, signal.SIGSTOP)
        try:
            ingest_name = next(name for name in self._cluster.get_node_names("ingest") if name not in other_names)
            end_s = time.monotonic() + _ISOLATION_S
            while time.monotonic() < end_s:
                time.sleep(0.1)
                if any(self._send_probe_batches(ingest_name)):
                    raise CheckerError(f"{ingest_name} acknowledged a batch while only {zone} was running")
            if destroys_disks:
                self._power_off(zone, destroys_disks)
        finally:
            self._cluster.signal_nodes(other_names, signal.SIGCONT)
        if destroys_disks:
            self._wait_for_service(zone)
        self._cluster.start_stopped_nodes()

    @contextlib.contextmanager
    def _run_outage(self, zone: str, destroys_disks: bool, fault: Fault) -> Iterator[None]:
        fault.nodes += self._cluster.get_zone_names(zone)
        self._cluster.signal_nodes(self._cluster.get_zone_names(zone), signal.SIGSTOP)
        try:
            self._wait_for_service(zone)
            yield
        finally:
            self._power_off(zone, destroys_disks)
        self._cluster.start_stopped_nodes()

    def _power_off(self, zone: str, destroys_disks: bool) -> None:
        names = self._cluster.get_zone_names(zone)
        self._cluster.terminate_nodes(names)
        if destroys_disks:
            for name in names:
                self._cluster.delete_disk(name)

    def _wait_for_service(self, lost_zone: str) -> None:
        """Waits until the other zones acknowledge batches, and a replica of theirs reflects them."""
        connections = ConnectionPool(read_cluster_access(self._cluster.directory))
        ingest_name = self._list_other_nodes(lost_zone, "ingest")[0]
        replica_url = self._cluster.get_url(self._list_other_nodes(lost_zone, "replica")[-1])

        def is_serving() -> bool:
            if not all(self._send_probe_batches(ingest_name)):
                return False
            barrier = connections.call_node(self._cluster.get_url(ingest_name), "/v1/barrier", {}, _PROBE_TIMEOUT_S)
            request = {"user": 1, "candidates": [{"clip": 1, "author": 1, "category": 1}], "max_wait_ms": 1000}
            scores = barrier and connections.call_node(
                replica_url, "/v1/score", request | {"min_token": barrier["token"]}
            )
            return bool(scores and scores["token_reflected"])

        retry_until_success(is_serving, self._timeout_s, f"ingest, training and scoring without {lost_zone}")

    def _wait_until_unregistered(self, lost_zone: str) -> None:
        connections = ConnectionPool(read_cluster_access(self._cluster.directory))
        url = self._cluster.get_url(self._list_other_nodes(lost_zone, "ingest")[0])

        def is_unregistered() -> bool:
            nodes = (connections.call_node(url, "/v1/status", None) or {}).get("storage", {}).get("nodes", [])
            return {node["state"] for node in nodes if node["zone"] == lost_zone} == {"missing"}

        retry_until_success(is_unregistered, self._timeout_s, f"the expiry of the storage nodes of {lost_zone}")

    def _send_probe_batches(self, ingest_name: str) -> list[bool]:
        """Returns whether each batch was acknowledged. Their rows are not recorded."""
        access, url = read_cluster_access(self._cluster.directory), self._cluster.get_url(ingest_name)

        def send_batch(_: int) -> bool:
            body = {"batch_id": uuid.uuid4().hex, "events": [_PROBE_EVENT]}
            return ConnectionPool(access).call_node(url, "/v1/events", body, _PROBE_TIMEOUT_S) is not None

        with ThreadPoolExecutor(_PROBE_BATCH_COUNT) as executor:
            return list(executor.map(send_batch, range(_PROBE_BATCH_COUNT)))

    def _choose_zones(self, count: int) -> list[str]:
        return [f"zone-{index}" for index in self._generator.sample(range(ZONE_COUNT), count)]

    def _list_other_nodes(self, zone: str, role: str | None = None) -> list[str]:
        zone_names = self._cluster.get_zone_names(zone)
        return [name for name in self._cluster.get_node_names(role) if name not in zone_names]
