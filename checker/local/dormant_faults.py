"""The faults of the disks that hold dormant rows."""

import functools
import random
import time
from collections.abc import Callable

from checker.file_damage import DAMAGES, damage_row_files, list_row_files, read_row_files, replace_row_files
from checker.history import CheckerError, Fault
from checker.local.cluster import LocalCluster
from checker.local.disk_limits import can_throttle_disk, refuse_writes, throttle_disk

_REPLACEMENTS = ("old", "peer", "foreign")
_DETECTION_TIME_S = 3


class DormantFaultInjector:
    """replica_role is "holder" in a cluster with scorers. foreign_files has another cluster's files by node name."""

    def __init__(self, cluster: LocalCluster, generator: random.Random, replica_role: str, max_lag_s: float) -> None:
        self._cluster = cluster
        self._generator = generator
        self._roles = ("trainer", replica_role)
        self._max_lag_s = max_lag_s
        self.foreign_files: dict[str, dict[str, bytes]] = {}

    def get_faults(self) -> dict[str, Callable[[Fault], None]]:
        faults: dict[str, Callable[[Fault], None]] = {}
        for target in (*self._roles, "everything"):
            for damage in (*DAMAGES, *_REPLACEMENTS):
                for prefix in ("", "restart-"):
                    inject_fault = functools.partial(self._damage_files, damage, target, bool(prefix))
                    faults[f"{prefix}{damage}-files-{target}"] = inject_fault
            faults[f"full-disk-{target}"] = functools.partial(self._fill_disks, target, False)
            faults[f"failed-disk-{target}"] = functools.partial(self._fill_disks, target, True)
            if target in self._roles and can_throttle_disk():
                faults[f"slow-disk-{target}"] = functools.partial(self._slow_disk, target)
        return faults

    def get_node_names(self) -> list[str]:
        return [name for role in self._roles for name in self._cluster.get_node_names(role)]

    def read_files(self) -> dict[str, dict[str, bytes]]:
        return {name: read_row_files(self._cluster.get_data_directory(name)) for name in self.get_node_names()}

    def corrupt_all_files(self) -> None:
        for name in self.get_node_names():
            damage_row_files(self._cluster.get_data_directory(name), "corrupt", self._generator)

    def _damage_files(self, damage: str, target: str, is_restart: bool, fault: Fault) -> None:
        names = self._choose_nodes(target, fault)
        replacements = self.foreign_files if damage == "foreign" else self.read_files()
        if damage == "old":
            time.sleep(self._generator.choice((0.5, 2, 6)))
        if is_restart:
            self._cluster.terminate_nodes(names)
        for name in names:
            directory = self._cluster.get_data_directory(name)
            if damage in DAMAGES:
                damage_row_files(directory, damage, self._generator)
            else:
                other_name = self._generator.choice(sorted(replacements.keys() - {name}))
                is_own = damage != "peer" and name in replacements
                replace_row_files(directory, replacements[name if is_own else other_name])
        if not is_restart:
            time.sleep(_DETECTION_TIME_S)
        self._cluster.start_stopped_nodes()

    def _fill_disks(self, target: str, is_unreadable: bool, fault: Fault) -> None:
        with refuse_writes([self._cluster.get_pid(name) for name in self._choose_nodes(target, fault)]):
            for name in fault.nodes if is_unreadable else ():
                damage_row_files(self._cluster.get_data_directory(name), "empty", self._generator)
            time.sleep(self._max_lag_s + 7)
        self._cluster.start_stopped_nodes()

    def _slow_disk(self, role: str, fault: Fault) -> None:
        [name] = self._choose_nodes(role, fault)
        fault.is_slowdown = True
        with throttle_disk(self._cluster.get_pid(name), self._cluster.get_data_directory(name)):
            time.sleep(self._max_lag_s + 7)

    def _choose_nodes(self, target: str, fault: Fault) -> list[str]:
        """Chooses among the nodes that have files."""
        fault.is_single_failure = target != "everything"
        candidates = self._cluster.get_node_names(target) if fault.is_single_failure else self.get_node_names()
        names = [name for name in candidates if list_row_files(self._cluster.get_data_directory(name))]
        if not names:
            raise CheckerError(f"none of {candidates} has a file of dormant rows")
        fault.nodes += [self._generator.choice(names)] if fault.is_single_failure else names
        return fault.nodes
