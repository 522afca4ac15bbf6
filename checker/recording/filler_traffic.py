"""Unrecorded events that displace the recorded rows from memory, and the samples of the disks' metrics between them."""

import random
import threading
from collections import Counter
from typing import Any

from checker.history import CheckerError, DiskSample, HistoryWriter
from checker.recording.connection import ClusterAccess, ConnectionPool
from checker.recording.membership import Membership
from checker.recording.retrying_client import RetryingClient

_EVENTS_PER_BLOCK = 500
_FEATURES = ("user", "clip", "author")
_PRELOADED_DORMANT_SHARE = 0.9
_MAX_BLOCK_COUNT = 1000
_BURST_INTERVAL_S = 2


class FillerTraffic:
    """Trains fixed blocks of rows in turn. Each batch has one event for each row of one block. Not thread-safe."""

    def __init__(self, access: ClusterAccess, membership: Membership, timeout_s: float) -> None:
        self._connections = ConnectionPool(access)
        self._membership = membership
        self._client = RetryingClient(access, membership, timeout_s)
        self._token = ""
        # The IDs of a flood start at 2^38, and the recorder's at 2^40.
        self._id_base = random.SystemRandom().randrange(1 << 36, 1 << 37)
        self._event_counts = Counter[int]()
        self._burst_block_count = 0

    def preload_rows(self) -> None:
        """Adds blocks until most rows are dormant. A burst then trains twice as many rows as the memory holds."""
        for block in range(_MAX_BLOCK_COUNT):
            self._train_block(block)
            shards = self._client.wait_for_response("trainer", "/v1/status", None, "shards")["shards"]
            row_count, dormant_count = (
                sum(shard[key] for shard in shards) for key in ("row_count", "dormant_row_count")
            )
            if dormant_count > _PRELOADED_DORMANT_SHARE * row_count:
                self._burst_block_count = 1 + int(2 * (1 - _PRELOADED_DORMANT_SHARE) * block)
                return
        raise CheckerError(f"only {dormant_count} of {row_count} rows are dormant; lower table.max_memory")

    def send_bursts(self, history: HistoryWriter, stopped: threading.Event) -> None:
        """No filler event is in flight between two bursts, so the metrics then rise only through recorded calls."""
        while not stopped.is_set():
            for _ in range(self._burst_block_count):
                self._train_block(self._event_counts.total() % len(self._event_counts))
            before = self._read_metrics()
            stopped.wait(_BURST_INTERVAL_S)
            for name, after in self._read_metrics().items():
                if after["tuvalu_table_rows"] and before.get(name):
                    increase = after - before[name]
                    sample = DiskSample(
                        node=name,
                        row_count=after["tuvalu_table_rows"],
                        dormant_row_count=after["tuvalu_table_dormant_rows"],
                        read_count=increase["tuvalu_table_disk_reads_total"],
                        promoted_count=increase["tuvalu_step_promoted_rows_total"],
                    )
                    history.append_record(sample)

    def check_event_counts(self) -> None:
        for block, expected_count in self._event_counts.items():
            for feature in _FEATURES:
                for row in self._read_rows(block, feature):
                    if row["event_count"] != expected_count:
                        raise CheckerError(
                            f"filler {feature} {row['id']} has {row['event_count']} events, expected {expected_count}"
                        )

    def _train_block(self, block: int) -> None:
        events = [
            dict.fromkeys(_FEATURES, row_id) | {"category": 0, "action": "like"} for row_id in self._get_ids(block)
        ]
        body = {"batch_id": f"{self._id_base}-{self._event_counts.total()}", "events": events}
        self._token = self._client.wait_for_response("ingest", "/v1/events", body, "token")["token"]
        self._event_counts[block] += 1
        self._read_rows(block, "user", id_count=64)

    def _read_rows(self, block: int, feature: str, id_count: int = _EVENTS_PER_BLOCK) -> Any:
        body = {
            "feature": feature,
            "ids": self._get_ids(block)[:id_count],
            "min_token": self._token,
            "max_wait_ms": 1000,
        }
        return self._client.wait_for_response("trainer", "/v1/rows", body, "token_reflected")["rows"]

    def _get_ids(self, block: int) -> list[int]:
        return [self._id_base + block * _EVENTS_PER_BLOCK + offset for offset in range(_EVENTS_PER_BLOCK)]

    def _read_metrics(self) -> dict[str, Counter[str]]:
        nodes = self._membership.get_live_nodes("trainer", "replica")
        return {node.name: self._connections.read_metrics(node.url) for node in nodes if not node.is_scorer}
