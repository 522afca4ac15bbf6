"""The read of every row on every live node, after the traffic has stopped."""

import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from checker import workload
from checker.history import CheckerError, Footer, RowsRead, Send
from checker.recording.client import RecordingClient, Token
from checker.recording.membership import Membership, Node
from checker.recording.read_traffic import create_score_read

Result = TypeVar("Result")

_CHUNK_SIZE = 1200
_MAX_WAIT_MS = 3000
_SCORE_ROUND_COUNT = 20


def retry_until_success(attempt: Callable[[], Result | None], timeout_s: float, description: str) -> Result:
    """Returns the first true result of attempt."""
    deadline_s = time.monotonic() + timeout_s
    while not (result := attempt()):
        if time.monotonic() > deadline_s:
            raise CheckerError(f"{description} did not succeed within {timeout_s:g} s")
        time.sleep(0.2)
    return result


def send_until_acknowledged(client: RecordingClient, membership: Membership, batch: int, timeout_s: float) -> Token:
    def send_batch() -> Token | None:
        node = random.choice(membership.get_known_nodes("ingest"))
        return client.send_batch(node, Send(node=node.name, batch=batch), None, timeout_s=5)

    return retry_until_success(send_batch, timeout_s, f"batch {batch}")


class FinalRead:
    """Each step may take timeout_s; expiry may take ttl_s more."""

    def __init__(
        self,
        create_client: Callable[[], RecordingClient],
        membership: Membership,
        last_batch: int,
        ttl_s: float | None,
        timeout_s: float,
    ) -> None:
        self._create_client = create_client
        self._membership = membership
        self._last_batch = last_batch
        self._ttl_s = ttl_s
        self._timeout_s = timeout_s

    def read_cluster(self) -> Footer:
        """Sends last_batch, which shows that ingest is available, and then reads behind a barrier."""
        client = self._create_client()
        try:
            send_until_acknowledged(client, self._membership, self._last_batch, self._timeout_s)
            barrier = retry_until_success(
                lambda: client.create_barrier(random.choice(self._membership.get_known_nodes("ingest"))),
                self._timeout_s,
                "the final barrier",
            )
            retry_until_success(self._has_live_readers, self._timeout_s, "discovery of a trainer and a replica")
        except CheckerError as error:
            return Footer(final_nodes=[], failures=[str(error)])
        nodes = self._membership.get_live_nodes("trainer", "replica")
        with ThreadPoolExecutor(len(nodes)) as executor:
            futures = {node.name: executor.submit(self._read_node, node, barrier) for node in nodes}
        errors = {name: future.exception() for name, future in futures.items()}
        return Footer(
            final_nodes=[name for name, error in errors.items() if not error],
            failures=[f"{name}: {error}" for name, error in errors.items() if error],
        )

    def _has_live_readers(self) -> bool:
        membership = self._membership
        return membership.refresh_nodes() and all(membership.get_live_nodes(role) for role in ("trainer", "replica"))

    def _read_node(self, node: Node, barrier: Token) -> None:
        client = self._create_client()
        batches = range(self._last_batch + 1)
        self._read_rows(client, node, barrier, "clip", workload.get_clip_indexes(batches))
        self._read_rows(client, node, barrier, "user", list(range(workload.get_deletable_users(self._last_batch).stop)))
        self._read_rows(client, node, barrier, "author", list(range(workload.COLD_AUTHORS.stop)))
        categories = sorted({index for batch in batches for index in workload.get_category_indexes(batch)})
        deadline_s = time.monotonic() + (self._ttl_s + self._timeout_s if self._ttl_s else 0)
        while categories := self._read_rows(client, node, barrier, workload.EXPIRING_FEATURE, categories):
            if time.monotonic() > deadline_s:
                break
            time.sleep(0.5)
        if node.role == "replica":
            self._score_idle_rows(client, node, barrier)

    def _read_rows(
        self, client: RecordingClient, node: Node, barrier: Token, feature: str, indexes: list[int]
    ) -> list[int]:
        """Returns the indexes of the present rows."""
        present_indexes = []
        for start in range(0, len(indexes), _CHUNK_SIZE):

            def read_chunk(chunk: list[int] = indexes[start : start + _CHUNK_SIZE]) -> RowsRead | None:
                read = RowsRead(
                    node=node.name,
                    role=node.role,
                    feature=feature,
                    indexes=chunk,
                    purpose="final",
                    max_wait_ms=_MAX_WAIT_MS,
                )
                return read if client.read_rows(node, read, barrier) else None

            read = retry_until_success(read_chunk, self._timeout_s, f"the final read of feature {feature}")
            present_indexes += [index for index, present in zip(read.indexes, read.present, strict=True) if present]
        return present_indexes

    @staticmethod
    def _score_idle_rows(client: RecordingClient, node: Node, barrier: Token) -> None:
        """Versions advance slowly in an idle cluster, so these responses often have equal version vectors."""
        for _ in range(_SCORE_ROUND_COUNT):
            client.score_clips(node, create_score_read(node, [0], is_constant=False), barrier)
            time.sleep(0.05)
