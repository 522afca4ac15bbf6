"""The faults that a schedule can inject. Each one that stops a node returns when every node is ready again."""

import functools
import os
import random
import shutil
import signal
import time
from collections.abc import Callable

from checker.flood import DEFAULT_CLIENT_COUNT, Flood
from checker.history import Fault
from checker.local.cluster import LocalCluster, read_cluster_access

_ROLES = ("coordinator", "storage", "ingest", "trainer", "replica")
_DRAINABLE_ROLES = ("ingest", "trainer", "replica")
_MAX_JOINED_COUNT = 2
_SLOW_RUN_TIME_S = 0.02
_SLOW_CPU_SHARE = 0.2
_FLOOD_CLIENTS_PER_CORE = 10


class FaultInjector:
    """Each fault adds the affected nodes to its Fault record before it can fail."""

    def __init__(self, cluster: LocalCluster, generator: random.Random, max_lag_s: float, timeout_s: float) -> None:
        self._cluster = cluster
        self._generator = generator
        self._max_lag_s = max_lag_s
        self._timeout_s = timeout_s
        self._joined_count = 0

    def get_faults(self, has_scorers: bool) -> dict[str, Callable[[Fault], None]]:
        faults: dict[str, Callable[[Fault], None]] = {
            "kill-everything": functools.partial(self._kill_all, None),
            "kill-several": self._kill_several,
            "pause-several": self._pause_several,
            "rolling-restart": self._restart_each_node,
            "overload": self._overload_cluster,
        }
        for action, inject_fault, roles in (
            ("kill", self._kill_node, _ROLES),
            ("pause", self._pause_node, _ROLES),
            ("kill-all", self._kill_all, _ROLES),
            ("pause-all", self._pause_all, _ROLES),
            ("empty-disk", self._empty_disk, ("coordinator", "storage")),
            ("old-disk", self._restore_old_disk, ("coordinator", "storage")),
            ("drain", self._drain_node, _DRAINABLE_ROLES),
            ("join", self._join_node, ("trainer", "replica")),
            ("slow", self._slow_node, _ROLES),
        ):
            faults |= {f"{action}-{role}": functools.partial(inject_fault, role) for role in roles}
            if has_scorers and "replica" in roles and action != "join":
                faults |= {f"{action}-{role}": functools.partial(inject_fault, role) for role in ("scorer", "holder")}
        return faults

    def _kill_node(self, role: str, fault: Fault) -> None:
        name = self._choose_node(role, fault)
        self._cluster.terminate_nodes([name])
        time.sleep(self._generator.choice((0, 1, 4)))
        self._cluster.run_command("start", name)
        self._cluster.start_stopped_nodes()

    def _pause_node(self, role: str, fault: Fault) -> None:
        self._pause_nodes([self._choose_node(role, fault)], self._generator.choice((1.5, 4, self._max_lag_s + 3)))

    def _slow_node(self, role: str, fault: Fault) -> None:
        """Each pause follows from the measured run time, which the recorder's threads can lengthen.

        Returns without waiting for readiness, so that the fault's interval has no samples at full speed.
        """
        names = [self._choose_node(role, fault)]
        fault.is_slowdown = True
        end_s = time.monotonic() + self._max_lag_s + 7
        while (start_s := time.monotonic()) < end_s:
            time.sleep(_SLOW_RUN_TIME_S)
            self._cluster.signal_nodes(names, signal.SIGSTOP)
            time.sleep((time.monotonic() - start_s) * (1 / _SLOW_CPU_SHARE - 1))
            self._cluster.signal_nodes(names, signal.SIGCONT)

    def _overload_cluster(self, fault: Fault) -> None:
        fault.is_overload = True
        flood = Flood(read_cluster_access(self._cluster.directory), self._timeout_s)
        client_count = min(DEFAULT_CLIENT_COUNT, _FLOOD_CLIENTS_PER_CORE * len(os.sched_getaffinity(0)))
        fault.description = flood.overload_cluster(client_count, self._max_lag_s + 3)
        self._cluster.start_stopped_nodes()

    def _kill_all(self, role: str | None, fault: Fault) -> None:
        fault.nodes += self._cluster.get_node_names(role)
        self._cluster.terminate_nodes(fault.nodes)
        time.sleep(self._max_lag_s + 2 if role == "trainer" else 1)
        self._cluster.start_stopped_nodes()

    def _pause_all(self, role: str, fault: Fault) -> None:
        fault.nodes += self._cluster.get_node_names(role)
        self._pause_nodes(fault.nodes, self._max_lag_s + 3)

    def _kill_several(self, fault: Fault) -> None:
        """The delays make later kills interrupt the takeovers that earlier kills started."""
        fault.nodes += self._generator.sample(self._cluster.get_node_names(), 4)
        for name in fault.nodes:
            self._cluster.terminate_nodes([name])
            time.sleep(self._generator.uniform(0, 1.5))
        self._cluster.start_stopped_nodes()

    def _pause_several(self, fault: Fault) -> None:
        """The pauses are about as long as the failure timeout, so deposed writers resume during takeovers."""
        for _ in range(8):
            names = self._generator.sample(self._cluster.get_node_names(), 3)
            fault.nodes += [name for name in names if name not in fault.nodes]
            self._cluster.signal_nodes(names, signal.SIGSTOP)
            time.sleep(self._generator.uniform(0.8, 2))
            self._cluster.signal_nodes(names, signal.SIGCONT)
        self._cluster.start_stopped_nodes()

    def _empty_disk(self, role: str, fault: Fault) -> None:
        name = self._choose_node(role, fault)
        self._cluster.terminate_nodes([name])
        self._cluster.delete_disk(name)
        self._cluster.start_stopped_nodes()

    def _restore_old_disk(self, role: str, fault: Fault) -> None:
        """Copies the directory of a paused node, like a volume snapshot, and restores it after more writes."""
        name = self._choose_node(role, fault)
        data_directory = self._cluster.get_data_directory(name)
        snapshot = self._cluster.directory / "disk-snapshot"
        self._cluster.signal_nodes([name], signal.SIGSTOP)
        shutil.copytree(data_directory, snapshot)
        self._cluster.signal_nodes([name], signal.SIGCONT)
        time.sleep(self._generator.uniform(5, 15))
        self._cluster.terminate_nodes([name])
        shutil.rmtree(data_directory)
        snapshot.rename(data_directory)
        self._cluster.start_stopped_nodes()

    def _drain_node(self, role: str, fault: Fault) -> None:
        self._cluster.drain_node(self._choose_node(role, fault))
        time.sleep(2)
        self._cluster.start_stopped_nodes()

    def _join_node(self, role: str, fault: Fault) -> None:
        """Drains and restarts a node instead once the cluster has grown by _MAX_JOINED_COUNT nodes."""
        if self._joined_count == _MAX_JOINED_COUNT:
            self._drain_node(role, fault)
            return
        self._cluster.start_stopped_nodes()
        self._joined_count += 1
        node_count = len(self._cluster.get_node_names(role))
        fault.nodes.append(f"{role}-{node_count}")
        self._cluster.run_command("up", f"--{role}s", str(node_count + 1))

    def _restart_each_node(self, fault: Fault) -> None:
        for role in _ROLES:
            for name in self._cluster.get_node_names(role):
                fault.nodes.append(name)
                if role in _DRAINABLE_ROLES:
                    self._cluster.drain_node(name)
                else:
                    self._cluster.terminate_nodes([name], signal.SIGTERM)
                self._cluster.start_stopped_nodes()

    def _choose_node(self, role: str, fault: Fault) -> str:
        name = self._generator.choice(self._cluster.get_node_names(role))
        fault.nodes.append(name)
        fault.is_single_failure = True
        return name

    def _pause_nodes(self, names: list[str], duration_s: float) -> None:
        self._cluster.signal_nodes(names, signal.SIGSTOP)
        time.sleep(duration_s)
        self._cluster.signal_nodes(names, signal.SIGCONT)
        self._cluster.start_stopped_nodes()
