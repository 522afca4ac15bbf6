"""A rolling upgrade to a build with the next cluster version, as the runbook describes it."""

import functools
import http.client
import signal
import subprocess
import sys
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

from checker.history import CheckerError, Fault
from checker.local.cluster import LocalCluster
from checker.recording.final_read import retry_until_success

_ROLES = ("coordinator", "storage", "ingest", "trainer", "replica")
_PROBE_TIMEOUT_S = 2
# Longer than the schedules' checkpoint.interval, so that each mix of builds also writes checkpoints.
_MIXED_DURATION_S = 12
_REFUSAL = "A finalized upgrade cannot be rolled back"


class UpgradeFaultInjector:
    """The faults are the steps of one upgrade, and must run in the order of get_faults."""

    def __init__(self, cluster: LocalCluster, next_executable: Path, timeout_s: float) -> None:
        self._cluster = cluster
        self._previous_executable = cluster.executable
        self._next_executable = next_executable
        self._timeout_s = timeout_s

    def get_faults(self) -> dict[str, Callable[[Fault], None]]:
        return {
            "upgrade-half": self._upgrade_half,
            "roll-back-half": self._roll_back_half,
            "upgrade-all": self._upgrade_all,
            "finalize-upgrade": self._finalize_upgrade,
            "refuse-previous-build": self._refuse_previous_build,
        }

    def _upgrade_half(self, fault: Fault) -> None:
        upgraded_names = self._list_names(step=2)
        self._replace_builds(upgraded_names, self._next_executable, fault, checks_stop=True)
        output = self._expect_failure(self._next_executable, "upgrade", "--finalize")
        expected_names = [name for name in self._list_names() if name not in upgraded_names]
        if [name for name in self._list_names() if name in output] != expected_names:
            raise CheckerError(f"expected the refusal to name exactly {expected_names}, got: {output}")

    def _roll_back_half(self, fault: Fault) -> None:
        self._replace_builds(self._list_names(step=2), self._previous_executable, fault, checks_stop=True)

    def _upgrade_all(self, fault: Fault) -> None:
        """Waits only for /readyz between the restarts, as a StatefulSet does."""
        self._replace_builds(self._list_names(), self._next_executable, fault, checks_stop=False)

    def _finalize_upgrade(self, _: Fault) -> None:
        self._cluster.run_command("upgrade", "--finalize")

    def _refuse_previous_build(self, fault: Fault) -> None:
        """A coordinator and a storage node are refused with their own disks, and again with empty ones."""
        for role in _ROLES:
            name = self._cluster.get_node_names(role)[-1]
            self._stop_node(name, fault, checks_stop=True)
            self._expect_refused_start(name)
            if role in ("coordinator", "storage"):
                data_directory = self._cluster.get_data_directory(name)
                own_disk = data_directory.rename(self._cluster.directory / "own-disk")
                self._expect_refused_start(name)
                self._cluster.delete_disk(name)
                own_disk.replace(data_directory)
            self._start_node(name, self._next_executable)
        for arguments in (["recover"], ["drain", "storage-0"]):
            if _REFUSAL not in (output := self._expect_failure(self._previous_executable, *arguments)):
                raise CheckerError(f"expected the previous build's {arguments[0]} to be refused, got: {output}")

    def _expect_refused_start(self, name: str) -> None:
        self._cluster.executable = self._previous_executable
        self._cluster.run_command("start", name)
        retry_until_success(lambda: not self._cluster.is_running(name), self._timeout_s, f"the exit of {name}")
        if _REFUSAL not in self._cluster.read_last_output(name):
            raise CheckerError(f"{name} exited without the message {_REFUSAL!r}")

    def _replace_builds(self, names: list[str], executable: Path, fault: Fault, checks_stop: bool) -> None:
        for name in names:
            self._stop_node(name, fault, checks_stop)
            self._start_node(name, executable)
        time.sleep(_MIXED_DURATION_S)

    def _stop_node(self, name: str, fault: Fault, checks_stop: bool) -> None:
        if checks_stop:
            can_stop = functools.partial(self._can_stop, name)
            retry_until_success(can_stop, self._timeout_s, f"tuvalu check-stop {name}")
        fault.nodes.append(name)
        self._cluster.terminate_nodes([name], signal.SIGTERM)

    def _start_node(self, name: str, executable: Path) -> None:
        self._cluster.executable = executable
        self._cluster.run_command("start", name)
        retry_until_success(functools.partial(self._is_ready, name), self._timeout_s, f"/readyz of {name}")

    def _can_stop(self, name: str) -> bool:
        try:
            self._cluster.run_command("check-stop", name)
        except CheckerError as error:
            print(error, file=sys.stderr, flush=True)
            return False
        return True

    def _is_ready(self, name: str) -> bool:
        try:
            urllib.request.urlopen(f"{self._cluster.get_monitoring_url(name)}/readyz", timeout=_PROBE_TIMEOUT_S).close()
        except (OSError, http.client.HTTPException):
            return False
        return True

    def _expect_failure(self, executable: Path, name: str, *arguments: str) -> str:
        command = [str(executable), name, "--dir", str(self._cluster.directory), *arguments]
        result = subprocess.run(command, capture_output=True, text=True, timeout=self._timeout_s, check=False)
        if result.returncode != 1:
            raise CheckerError(f"expected tuvalu {name} to exit with 1, got {result.returncode}: {result.stdout}")
        return result.stderr

    def _list_names(self, step: int = 1) -> list[str]:
        return [name for role in _ROLES for name in self._cluster.get_node_names(role)[::step]]
