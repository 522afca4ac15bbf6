"""A load whose only check is the event count of every user, which permits a higher rate than a recorded history."""

import contextlib
import random
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from checker.history import CheckerError
from checker.local.cluster import LocalCluster, read_cluster_access
from checker.recording.connection import ConnectionPool
from checker.recording.final_read import retry_until_success

RECOVERY_TIMEOUT_S = 180
_USER_COUNT = 2000
_SENDER_COUNT = 16


class CountedLoad:
    """Sends batches with one event per user. None is resent once acknowledged, so a loss shows in every count."""

    def __init__(self, cluster: LocalCluster, event_rate: float) -> None:
        self._cluster = cluster
        self._batch_rate = event_rate / _USER_COUNT
        self._unacknowledged: set[int] = set()
        self._lock = threading.Lock()
        self._batch_count = 0
        self._variants = [
            [
                {"user": user, "clip": variant * _USER_COUNT + user, "author": user, "category": 1, "action": "like"}
                for user in range(_USER_COUNT)
            ]
            for variant in range(50)
        ]

    @contextlib.contextmanager
    def send_in_background(self) -> Iterator[None]:
        stopped = threading.Event()
        with ThreadPoolExecutor(_SENDER_COUNT) as executor:
            senders = [executor.submit(self._send_until_stopped, stopped) for _ in range(_SENDER_COUNT)]
            try:
                yield
            finally:
                stopped.set()
            for sender in senders:
                sender.result()

    def get_acknowledged_event_count(self) -> int:
        with self._lock:
            return (self._batch_count - len(self._unacknowledged)) * _USER_COUNT

    def resend_unacknowledged(self) -> int:
        """Returns the number of batches whose outcome was unknown."""
        pool = ConnectionPool(read_cluster_access(self._cluster.directory))
        batch_count = len(self._unacknowledged)
        retry_until_success(
            lambda: all(self._send_batch(pool, batch) for batch in list(self._unacknowledged)),
            RECOVERY_TIMEOUT_S,
            "resending the unacknowledged batches",
        )
        return batch_count

    def check_event_counts(self) -> None:
        pool = ConnectionPool(read_cluster_access(self._cluster.directory))
        barrier = retry_until_success(
            lambda: self._call_random_node(pool, "ingest", "/v1/barrier", {}), RECOVERY_TIMEOUT_S, "the barrier"
        )
        request = {
            "feature": "user",
            "ids": list(range(_USER_COUNT)),
            "min_token": barrier["token"],
            "max_wait_ms": 5000,
        }

        def read_rows() -> Any:
            response = self._call_random_node(pool, "trainer", "/v1/rows", request)
            return response["rows"] if response and response["token_reflected"] else None

        rows = retry_until_success(read_rows, RECOVERY_TIMEOUT_S, "reading the event counts")
        event_counts = {int(row.get("event_count", 0)) for row in rows}
        if event_counts != {self._batch_count}:
            raise CheckerError(f"the users' event counts are {sorted(event_counts)}, expected {self._batch_count}")

    def _send_until_stopped(self, stopped: threading.Event) -> None:
        pool = ConnectionPool(read_cluster_access(self._cluster.directory))
        due_s = time.monotonic()
        while not stopped.wait(max(0, due_s - time.monotonic())):
            due_s += random.expovariate(self._batch_rate / _SENDER_COUNT)
            with self._lock:
                batch = self._batch_count
                self._batch_count += 1
                self._unacknowledged.add(batch)
            self._send_batch(pool, batch)

    def _send_batch(self, pool: ConnectionPool, batch: int) -> bool:
        request = {"batch_id": f"batch-{batch}", "events": self._variants[batch % len(self._variants)]}
        is_acknowledged = self._call_random_node(pool, "ingest", "/v1/events", request) is not None
        if is_acknowledged:
            with self._lock:
                self._unacknowledged.remove(batch)
        return is_acknowledged

    def _call_random_node(self, pool: ConnectionPool, role: str, path: str, request: dict[str, Any]) -> Any:
        return pool.call_node(self._cluster.get_url(random.choice(self._cluster.get_node_names(role))), path, request)
