"""The clients that read rows and scores from one node."""

import random
import threading
from typing import TypeVar

from checker import workload
from checker.history import RowsRead, ScoreRead
from checker.recording.client import RecordingClient, Token
from checker.recording.ingest_traffic import IngestTraffic
from checker.recording.membership import Membership, Node

AnyRead = TypeVar("AnyRead", RowsRead, ScoreRead)

_PROBE_INTERVAL_S = 0.1
_PROBE_WAIT_MS = 1000
_SAMPLED_BATCH_COUNT = 3
_SAMPLED_COLD_ROW_COUNT = 12


class ReadTraffic:
    """Each public method runs on its own threads. The token first_token covers batch 0."""

    def __init__(
        self, membership: Membership, ingest: IngestTraffic, first_token: Token, stopped: threading.Event
    ) -> None:
        self._membership = membership
        self._ingest = ingest
        self._first_token = first_token
        self._stopped = stopped

    def sample_node(self, client: RecordingClient, name: str, interval_s: float) -> None:
        while not self._stopped.wait(random.uniform(0, 2 * interval_s)):
            node = self._membership.get_node(name)
            token = self._choose_token()
            if node.role == "replica" and random.random() < 0.4:
                self._sample_scores(client, node, token)
            else:
                self._sample_rows(client, node, token)

    def probe_visibility(self, client: RecordingClient, name: str) -> None:
        """Reads the newest acknowledged batch until the node reflects it, which measures its freshness."""
        probed_token = None
        while not self._stopped.wait(_PROBE_INTERVAL_S):
            token = self._ingest.writer_tokens[-1]
            while token is not probed_token:
                node = self._membership.get_node(name)
                read = RowsRead(
                    node=name,
                    role=node.role,
                    feature="clip",
                    indexes=workload.get_clip_indexes(token.batches[-1:]),
                    purpose="probe",
                    max_wait_ms=_PROBE_WAIT_MS,
                )
                if client.read_rows(node, read, token):
                    probed_token = token
                elif self._stopped.wait(_PROBE_INTERVAL_S):
                    return

    def _choose_token(self) -> Token | None:
        tokens = random.choice((None, self._ingest.batch_tokens, self._ingest.barrier_tokens))
        return tokens[-1] if tokens else None

    def _choose_batches(self, token: Token | None) -> list[int]:
        if token and token.batches:
            return list(token.batches)
        distance = random.choice((0, 0, 0, random.randint(0, 30), random.randint(0, 1500)))
        last_batch = max(self._ingest.newest_batch - distance, _SAMPLED_BATCH_COUNT)
        return [last_batch - offset for offset in range(_SAMPLED_BATCH_COUNT)]

    def _sample_rows(self, client: RecordingClient, node: Node, token: Token | None) -> None:
        batches = self._choose_batches(token)
        feature = random.choice(("clip", "clip", "user", "user", "author", workload.EXPIRING_FEATURE))
        if feature == "clip":
            indexes = workload.get_clip_indexes(batches)
        elif feature == workload.EXPIRING_FEATURE:
            batches += [random.randint(max(0, batches[0] - 1000), batches[0]) for _ in range(4)]
            indexes = sorted({index for batch in batches for index in workload.get_category_indexes(batch)})
        else:
            cold_rows = workload.COLD_AUTHORS if feature == "author" else workload.get_deletable_users(batches[0])
            indexes = list(range(workload.UNWRITTEN_INDEX, workload.HOT_ROW_COUNT))
            indexes += random.sample(cold_rows[-4 * workload.COLD_ROW_COUNT :], _SAMPLED_COLD_ROW_COUNT)
        read = RowsRead(node=node.name, role=node.role, feature=feature, indexes=indexes)
        client.read_rows(node, _choose_options(read, token), token)

    def _sample_scores(self, client: RecordingClient, node: Node, token: Token | None) -> None:
        if random.random() < 0.3:
            token = self._first_token
            read = create_score_read(node, [0], is_constant=True)
        else:
            read = create_score_read(node, self._choose_batches(token), is_constant=False)
        client.score_clips(node, _choose_options(read, token), token)


def create_score_read(node: Node, batches: list[int], is_constant: bool) -> ScoreRead:
    return ScoreRead(
        node=node.name,
        role=node.role,
        feature="clip",
        indexes=workload.get_clip_indexes(batches),
        context="constant" if is_constant else "hot",
    )


def _choose_options(read: AnyRead, token: Token | None) -> AnyRead:
    read.allow_stale = random.random() < 0.2
    read.max_wait_ms = random.choice((0, 5, 40)) if token else 0
    return read
