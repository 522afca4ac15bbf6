"""Follows the topology, and selects the node of each attempt.

There is no background thread: calls start the probes that are due, and do not wait for them.
"""

import contextlib
import functools
import logging
import math
import random
import time
from collections.abc import Sequence
from typing import Literal, TypeAlias

from tuvalu._errors import ErrorCode, TuvaluError
from tuvalu._fork import STATE_LOCK
from tuvalu._nodes import Node
from tuvalu.v1.admin_pb2 import Topology

GET_TOPOLOGY = "/tuvalu.v1.Admin/GetTopology"

Role: TypeAlias = Literal["ingest", "replica", "trainer", "any"]

_PROBE_INTERVAL_SECONDS = 0.25
_PROBE_TIMEOUT_SECONDS = 5.0
_CLOCK_READ_INTERVAL_SECONDS = 10.0
# Below this latency no read leaves the zone, because an unused remote replica always has the lower estimate.
_MAX_LOCAL_LATENCY_SECONDS = 0.02
_MIN_SPILL_COST_RATIO = 2

_LOGGER = logging.getLogger("tuvalu")


class Cluster:
    def __init__(self, seed_urls: Sequence[str], api_token: str, zone: str, ca_certificate: bytes | None) -> None:
        self.topology = Topology()
        self._zone = zone
        self._create_node = functools.partial(Node, api_token=api_token, ca_certificate=ca_certificate)
        self._seeds = {url: self._create_node(url) for url in seed_urls}
        self._nodes = dict(self._seeds)
        self._departed_nodes: list[Node] = []
        self._groups: dict[Role, tuple[list[Node], list[Node]]] = {"any": ([], list(self._seeds.values()))}
        """By role: the preferred nodes, and all of them."""
        self._clock_offset_seconds: float | None = None
        self._horizons: list[tuple[float, float]] = []
        """Each earlier retry horizon, with the Unix time at which it was replaced."""
        self._next_probe_time = 0.0
        self._is_closed = False

    def select_node(self, role: Role, tried: Sequence[Node], pending: Sequence[Node]) -> Node | None:
        """Returns the cheaper of two random nodes of the best class that has any, but none of `pending`."""
        if self._is_closed:
            raise TuvaluError(ErrorCode.UNAVAILABLE, "The client is closed")
        preferred, members = self._groups[role]
        nodes = (
            [node for node in preferred if not node.is_suspected and node not in tried]
            or [node for node in members if not node.is_suspected and node not in tried]
            or [node for node in members if node not in tried]
            or [node for node in members if not node.is_suspected and node not in pending]
            or [node for node in members if node not in pending]
        )
        if len(pending) > 1 and len({node.zone for node in pending}) == 1:
            # That zone may be lost.
            nodes = [node for node in nodes if node.zone != pending[0].zone] or nodes
        now = time.monotonic()
        local = _select_cheaper([node for node in nodes if node.zone == self._zone], now) if self._zone else None
        if local is not None and local.estimate_latency(now) <= _MAX_LOCAL_LATENCY_SECONDS:
            return local
        other = _select_cheaper([node for node in nodes if local is None or node.zone != self._zone], now)
        if local is None or other is None:
            return local or other
        return other if _MIN_SPILL_COST_RATIO * other.estimate_cost(now) < local.estimate_cost(now) else local

    def start_due_probes(self) -> None:
        """Reads the topology of one node, of each suspected one, and of each ingest node whose clock is unknown."""
        now = time.monotonic()
        with STATE_LOCK:
            if now < self._next_probe_time or self._is_closed or not self.topology.nodes:
                return
            self._next_probe_time = now + _PROBE_INTERVAL_SECONDS
            departed_nodes, self._departed_nodes = self._departed_nodes, []
            source = self.select_node("any", (), [node for node in self._nodes.values() if node.is_probing])
            clock_time = now - _CLOCK_READ_INTERVAL_SECONDS
            targets = {node for node in self._groups["ingest"][1] if node.clock_read_time < clock_time}
            targets |= {node for node in self._nodes.values() if node is source or node.is_suspected}
        for node in targets:
            self._start_probe(node, is_source=node is source)
        for node in departed_nodes:
            node.disconnect()

    def read_topology(self, node: Node, response: bytes, *, is_source: bool = True) -> None:
        """Records the node's clock, and with `is_source` its topology."""
        topology = Topology.FromString(response)
        now = time.monotonic()
        with STATE_LOCK:
            if not topology.nodes:
                node.is_suspected = True
                raise TuvaluError(ErrorCode.UNAVAILABLE, f"{node.url} has not joined the cluster")
            node.clock_read_time = now
            if topology.unix_ms:
                node.clock_offset_seconds = self._clock_offset_seconds = topology.unix_ms / 1000 - now
            topology.ClearField("unix_ms")
            if is_source and topology != self.topology:
                self._replace_topology(topology)

    def estimate_unix_time(self, node: Node) -> float | None:
        """Returns the time of the node's clock, or until its first response that of another node."""
        offset = self._clock_offset_seconds if node.clock_offset_seconds is None else node.clock_offset_seconds
        return None if offset is None else offset + time.monotonic()

    def find_shortest_horizon(self, since_unix_time: float) -> float:
        """Returns the shortest retry horizon since that time, because a longer one brings no fingerprint back."""
        earlier = [horizon for horizon, end_time in self._horizons if end_time >= since_unix_time]
        return min([self.topology.retry_horizon_ms / 1000 or math.inf, *earlier])

    def close(self) -> None:
        with STATE_LOCK:
            self._is_closed = True
            nodes = [*self._nodes.values(), *self._departed_nodes]
        for node in nodes:
            node.disconnect()

    def _start_probe(self, node: Node, *, is_source: bool) -> None:
        def finish_probe(result: bytes | TuvaluError) -> None:
            node.is_probing = False
            if isinstance(result, bytes):
                with contextlib.suppress(TuvaluError):
                    self.read_topology(node, result, is_source=is_source)

        if not node.is_probing:
            node.is_probing = True
            node.start_call(GET_TOPOLOGY, b"", _PROBE_TIMEOUT_SECONDS, finish_probe)

    def _replace_topology(self, topology: Topology) -> None:
        if self.topology.retry_horizon_ms not in (0, topology.retry_horizon_ms):
            self._horizons.append((self.topology.retry_horizon_ms / 1000, time.time()))
        nodes = dict(self._seeds)
        members = []
        for member in topology.nodes:
            try:
                if member.url:
                    nodes[member.url] = self._nodes.get(member.url) or self._create_node(member.url)
                    nodes[member.url].zone = member.zone
                    members.append(member)
            except (TuvaluError, ValueError) as error:
                _LOGGER.warning("Ignoring the node %s: %s", member.name, error)
        ready = [member for member in members if member.ready and not member.draining]
        has_scorers = any(member.scorer for member in ready)
        preferred = [
            member
            for member in ready
            if not member.slow and (member.role != "replica" or member.scorer or not has_scorers)
        ]
        groups: dict[Role, tuple[list[Node], list[Node]]] = {
            "any": ([nodes[member.url] for member in preferred], list(nodes.values()))
        }
        for role in ("ingest", "replica", "trainer"):
            groups[role] = (
                [nodes[member.url] for member in preferred if member.role == role],
                [nodes[member.url] for member in members if member.role == role],
            )
        # This may run on a thread of gRPC, which must not close a channel.
        self._departed_nodes += [node for url, node in self._nodes.items() if url not in nodes]
        self._nodes, self._groups, self.topology = nodes, groups, topology


def _select_cheaper(nodes: list[Node], now: float) -> Node | None:
    return min(random.sample(nodes, min(2, len(nodes))), key=lambda node: node.estimate_cost(now), default=None)
