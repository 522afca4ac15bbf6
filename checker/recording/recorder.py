"""The lifecycle of one recording: discovery, traffic, and the final read."""

import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from pathlib import Path

from checker import workload
from checker.history import CheckerError, Header, HistoryWriter
from checker.recording.client import RecordingClient
from checker.recording.connection import ClusterAccess
from checker.recording.deletion_traffic import delete_users
from checker.recording.filler_traffic import FillerTraffic
from checker.recording.final_read import FinalRead, retry_until_success, send_until_acknowledged
from checker.recording.ingest_traffic import IngestTraffic
from checker.recording.membership import Membership
from checker.recording.read_traffic import ReadTraffic

_WRITER_COUNT = 8
_SAMPLERS_PER_NODE = 2
_MAX_THREAD_COUNT = 4096
# Ingest stops retrying a batch after ingest.request_timeout, 10 s by default.
_INGEST_TIMEOUT_S = 12


@dataclass(frozen=True)
class RecordingSettings:
    """The rates are per second over all nodes. max_lag_s and ttl_s must equal the cluster's configuration."""

    batch_rate: float
    read_rate: float
    max_lag_s: float
    ttl_s: float | None
    timeout_s: float
    has_dormant_rows: bool


def record_history(
    access: ClusterAccess, settings: RecordingSettings, path: Path, run_scenario: Callable[[HistoryWriter], list[str]]
) -> None:
    """Records traffic into path until run_scenario returns its failures, and then the final read."""
    header = Header(
        start_unix_s=time.time(),
        id_base=random.SystemRandom().randrange(1 << 40, (1 << 64) - (1 << 40)),
        max_lag_s=settings.max_lag_s,
        ttl_s=settings.ttl_s,
        has_dormant_rows=settings.has_dormant_rows,
    )
    with closing(HistoryWriter(path, header)) as history:
        _Recorder(access, settings, history).record_scenario(run_scenario)


class _Recorder:
    def __init__(self, access: ClusterAccess, settings: RecordingSettings, history: HistoryWriter) -> None:
        self._access = access
        self._settings = settings
        self._history = history
        self._stopped = threading.Event()
        self._membership = Membership(access)
        self._ingest = IngestTraffic(self._membership, self._stopped)
        self._executor = ThreadPoolExecutor(_MAX_THREAD_COUNT)
        self._futures: list[Future[None]] = []
        self._filler_failures: list[str] = []

    def record_scenario(self, run_scenario: Callable[[HistoryWriter], list[str]]) -> None:
        try:
            self._start_traffic()
            failures = run_scenario(self._history)
        finally:
            self._stopped.set()
            for future in self._futures:
                future.result()
            self._executor.shutdown()
        # A batch with an unknown outcome must not be saved during the final read.
        time.sleep(max(0, self._ingest.last_failure_time_s + _INGEST_TIMEOUT_S - time.monotonic()))
        while workload.get_expected_refusal(last_batch := self._ingest.allocate_batch()):
            pass
        settings = self._settings
        final_read = FinalRead(self._create_client, self._membership, last_batch, settings.ttl_s, settings.timeout_s)
        footer = final_read.read_cluster()
        footer.failures += failures + self._filler_failures
        self._history.append_record(footer)

    def _start_traffic(self) -> None:
        membership, ingest, settings = self._membership, self._ingest, self._settings
        retry_until_success(
            lambda: membership.refresh_nodes() and membership.get_known_nodes("ingest"),
            settings.timeout_s,
            f"discovery of an ingest node through {self._access.seed_urls} with the given API token",
        )
        if settings.has_dormant_rows:
            filler = FillerTraffic(self._access, membership, settings.timeout_s)
            filler.preload_rows()
            self._futures.append(self._executor.submit(self._run_filler, filler))
        token = send_until_acknowledged(self._create_client(), membership, ingest.allocate_batch(), settings.timeout_s)
        ingest.writer_tokens.append(token)
        for _ in range(_WRITER_COUNT):
            self._start_client(ingest.send_new_batches, _WRITER_COUNT / settings.batch_rate)
        for _ in range(2):
            self._start_client(ingest.send_duplicates, 6 / settings.batch_rate)
            self._start_client(ingest.create_barriers, 0.1)
        self._start_client(delete_users, membership, ingest, self._stopped)
        reads = ReadTraffic(membership, ingest, token, self._stopped)
        self._futures.append(self._executor.submit(self._follow_membership, reads))

    def _run_filler(self, filler: FillerTraffic) -> None:
        try:
            filler.send_bursts(self._history, self._stopped)
            filler.check_event_counts()
        except CheckerError as error:
            self._filler_failures.append(str(error))

    def _follow_membership(self, reads: ReadTraffic) -> None:
        """Starts readers for every trainer and replica, including those that join later."""
        names: set[str] = set()
        while True:
            nodes = self._membership.get_known_nodes("trainer", "replica")
            interval_s = len(nodes) * _SAMPLERS_PER_NODE / self._settings.read_rate
            for node in nodes:
                if node.name not in names:
                    names.add(node.name)
                    for _ in range(_SAMPLERS_PER_NODE):
                        self._start_client(reads.sample_node, node.name, interval_s)
                    if node.role == "replica":
                        self._start_client(reads.probe_visibility, node.name)
            if self._stopped.wait(0.5):
                return
            self._membership.refresh_nodes()

    def _start_client(self, run_client: Callable[..., None], *arguments: object) -> None:
        self._futures.append(self._executor.submit(run_client, self._create_client(), *arguments))

    def _create_client(self) -> RecordingClient:
        return RecordingClient(self._access, self._history)
