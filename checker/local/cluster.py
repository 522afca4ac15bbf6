"""Control of a local cluster, through the tuvalu command and the pids in cluster.json."""

import atexit
import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
from datetime import UTC, datetime
from pathlib import Path
from typing import Any

from checker.history import CheckerError
from checker.recording.connection import ClusterAccess
from checker.recording.final_read import retry_until_success

SCORER_NAMES = ("replica-0", "replica-1")
_PORT_COUNT = 200
_COMMAND_TIMEOUT_S = 400
_EXIT_TIMEOUT_S = 60


def read_cluster_access(directory: Path) -> ClusterAccess:
    description = _read_description(directory)
    return ClusterAccess([node["url"] for node in description["nodes"] if "url" in node], description["api_token"])


def reserve_base_port() -> int:
    """Returns the start of an unused range below Linux's ephemeral ports, reserved until this process exits."""
    base_ports = range(10_000, 20_000, _PORT_COUNT)
    for base_port in random.sample(base_ports, len(base_ports)):
        with contextlib.suppress(OSError):
            # The range's first UDP port is its lock, as in PortRanges.java.
            lock = socket.socket(type=socket.SOCK_DGRAM)
            atexit.register(lock.close)
            lock.bind(("127.0.0.1", base_port))
            for port in range(base_port, base_port + _PORT_COUNT):
                socket.create_server(("127.0.0.1", port)).close()
            return base_port
    raise CheckerError(f"no {_PORT_COUNT} consecutive ports are free from {base_ports.start} to {base_ports.stop}")


def run_tuvalu(executable: Path, cluster_options: list[str], name: str, *arguments: str) -> None:
    command = [str(executable), name, *cluster_options, *arguments]
    description = " ".join(["tuvalu", name, *arguments])
    try:
        result = subprocess.run(command, capture_output=True, text=True, timeout=_COMMAND_TIMEOUT_S, check=False)
    except subprocess.TimeoutExpired as error:
        raise CheckerError(f"{description} did not end within {_COMMAND_TIMEOUT_S} s") from error
    if result.returncode != 0:
        raise CheckerError(f"{description} exited with {result.returncode}: {result.stdout}{result.stderr}".strip())


class LocalCluster:
    def __init__(self, executable: Path, directory: Path) -> None:
        self.executable = executable
        self.directory = directory
        self._stopped_names: set[str] = set()
        self.unexpected_exits: list[str] = []

    def run_command(self, name: str, *arguments: str) -> None:
        run_tuvalu(self.executable, ["--dir", str(self.directory)], name, *arguments)

    def start_stopped_nodes(self) -> None:
        """Returns when every node is ready. A node that was neither terminated nor drained is an unexpected exit."""
        for name in self.get_node_names():
            if name not in self._stopped_names and not self.is_running(name):
                self.unexpected_exits.append(f"{name} exited by itself before {datetime.now(UTC):%H:%M:%S} UTC")
        self._stopped_names.clear()
        self.run_command("up")

    def drain_node(self, name: str) -> None:
        self._stopped_names.add(name)
        self.run_command("drain", name)

    def get_node_names(self, role: str | None = None) -> list[str]:
        """The roles "scorer" and "holder" divide the replicas of the scorers topology."""
        if role in ("scorer", "holder"):
            return [name for name in self.get_node_names("replica") if (name in SCORER_NAMES) == (role == "scorer")]
        return [node["name"] for node in _read_description(self.directory)["nodes"] if role in (None, node["role"])]

    def get_zone_names(self, zone: str) -> list[str]:
        return [node["name"] for node in _read_description(self.directory)["nodes"] if node.get("zone") == zone]

    def get_url(self, name: str) -> str:
        return str(self._read_node(name)["url"])

    def get_monitoring_url(self, name: str) -> str:
        return str(self._read_node(name)["monitoring_url"])

    def read_last_output(self, name: str) -> str:
        """Returns the output of the node's latest process, and the last line of its log."""
        logs = self.directory / "logs"
        return (logs / f"{name}.out").read_text() + "".join((logs / f"{name}.log").read_text().splitlines()[-1:])

    def get_pid(self, name: str) -> int:
        if not self.is_running(name):
            raise CheckerError(f"{name} is not running")
        return int(self._read_node(name)["pid"])

    def get_data_directory(self, name: str) -> Path:
        return Path(self._read_node(name)["data_directory"])

    def delete_disk(self, name: str) -> None:
        """Leaves an empty data directory, if the node has one."""
        if "data_directory" in self._read_node(name):
            shutil.rmtree(self.get_data_directory(name))
            self.get_data_directory(name).mkdir()

    def is_running(self, name: str) -> bool:
        """Compares the process's start time too, because another process may have received the node's pid."""
        node = self._read_node(name)
        try:
            fields = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
        except (FileNotFoundError, ProcessLookupError):
            return False
        state, thread_count, start_time = fields[0], fields[17], fields[19]
        has_exited = state == "Z" and thread_count == "1"
        return not has_exited and start_time == node["process_start"].rpartition("/")[2]

    def signal_nodes(self, names: list[str], signal_number: signal.Signals) -> None:
        pids = [self._read_node(name)["pid"] for name in names if self.is_running(name)]
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def terminate_nodes(self, names: list[str], signal_number: signal.Signals = signal.SIGKILL) -> None:
        self._stopped_names.update(filter(self.is_running, names))
        self.signal_nodes(names, signal_number)
        retry_until_success(lambda: not any(map(self.is_running, names)), _EXIT_TIMEOUT_S, f"termination of {names}")

    def _read_node(self, name: str) -> Any:
        return next(node for node in _read_description(self.directory)["nodes"] if node["name"] == name)


def _read_description(directory: Path) -> Any:
    return json.loads((directory / "cluster.json").read_text(encoding="utf-8"))
