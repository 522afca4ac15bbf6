"""The public calls, each of which appends one record to the history."""

import json
import zlib
from collections.abc import Callable
from typing import Any, NamedTuple

from checker import workload
from checker.history import DENSE_SHARD, Barrier, Call, Deletion, HistoryWriter, Read, RowsRead, ScoreRead, Send
from checker.recording.connection import TRANSPORT_ERRORS, ClusterAccess, ConnectionPool
from checker.recording.membership import Node

_RESPONSE_TIMEOUT_S = 2.0


class Token(NamedTuple):
    """A token and what it covers: batches, or everything that was acknowledged before barrier_us."""

    text: str
    batches: tuple[int, ...] = ()
    barrier_us: int | None = None


class RecordingClient:
    """Not thread-safe."""

    def __init__(self, access: ClusterAccess, history: HistoryWriter) -> None:
        self._connections = ConnectionPool(access)
        self._history = history
        self._id_base = history.header.id_base

    def send_batch(self, node: Node, send: Send, previous_token: Token | None, timeout_s: float) -> Token | None:
        """Returns the token if the batch was acknowledged."""
        events = [
            {feature: self._id_base + getattr(event, feature) for feature in workload.FEATURES}
            | {"action": event.action}
            for event in workload.create_events(send.batch)
        ]
        body: dict[str, Any] = {"batch_id": f"{self._id_base}-{send.batch}", "events": events}
        batches: tuple[int, ...] = (send.batch,)
        if previous_token:
            body["previous_token"] = previous_token.text
            batches = (*previous_token.batches, send.batch)
        is_authorized = workload.get_expected_refusal(send.batch) != 401
        text = self._record_call(node, "/v1/events", body, send, timeout_s, _parse_token, is_authorized)
        return Token(text, batches) if text else None

    def create_barrier(self, node: Node) -> Token | None:
        barrier = Barrier(node=node.name)
        text = self._record_call(node, "/v1/barrier", {}, barrier, _RESPONSE_TIMEOUT_S, _parse_token)
        return Token(text, barrier_us=barrier.invoked_us) if text else None

    def delete_users(self, node: Node, indexes: list[int]) -> Token | None:
        ids = [self._id_base + index for index in indexes]
        body = {"batch_id": f"deletion-{ids[0]}", "feature": "user", "ids": ids}
        deletion = Deletion(node=node.name, indexes=indexes)
        text = self._record_call(node, "/v1/rows/delete", body, deletion, _RESPONSE_TIMEOUT_S, _parse_token)
        return Token(text) if text else None

    def read_rows(self, node: Node, read: RowsRead, token: Token | None) -> bool:
        """Completes read from the response, and returns whether the call succeeded and reflects token."""
        ids = [self._id_base + index for index in read.indexes]

        def parse_rows(response: Any) -> None:
            rows = response["rows"]
            if [int(row["id"]) for row in rows] != ids:
                raise ValueError("the response's IDs differ from the request's")
            read.shards = [row["shard"] for row in rows]
            read.present = [row["present"] for row in rows]
            read.values = [hash_numbers([*row["embedding"], row["bias"]]) for row in rows]
            if node.role == "trainer":
                read.event_counts = [row["event_count"] for row in rows]

        return self._record_read(node, "/v1/rows", {"feature": read.feature, "ids": ids}, read, token, parse_rows)

    def score_clips(self, node: Node, read: ScoreRead, token: Token | None) -> bool:
        """Like read_rows. The "constant" context has no rows, so that only the clips and dense weights matter."""
        user = 0 if read.context == "hot" else workload.UNWRITTEN_INDEX
        # A clip with a row could score like the control clip by chance, but not with two different authors.
        authors = (user, workload.UNWRITTEN_INDEX)
        candidates = [
            {
                "clip": self._id_base + clip,
                "author": self._id_base + author,
                "category": self._id_base + workload.UNWRITTEN_INDEX,
            }
            for clip in (workload.UNWRITTEN_INDEX, *read.indexes)
            for author in authors
        ]

        def parse_scores(response: Any) -> None:
            scores = response["scores"]
            if len(scores) != len(candidates) or not all(0 <= score <= 1 for score in scores):
                raise ValueError(f"expected {len(candidates)} scores from 0 to 1, got {scores}")
            control, *clip_scores = zip(scores[::2], scores[1::2], strict=True)
            if read.context == "hot":
                read.present = [pair != control for pair in clip_scores]
            read.scores_hash = hash_numbers(scores)
            read.age_ms = response["age_ms"]
            read.versions[DENSE_SHARD] = response["dense_version"]

        body = {"user": self._id_base + user, "candidates": candidates}
        return self._record_read(node, "/v1/score", body, read, token, parse_scores)

    def _record_read(
        self,
        node: Node,
        path: str,
        body: dict[str, Any],
        read: Read,
        token: Token | None,
        parse_content: Callable[[Any], None],
    ) -> bool:
        body["allow_stale"] = read.allow_stale
        if token:
            body |= {"min_token": token.text, "max_wait_ms": read.max_wait_ms}
            read.token_batches, read.barrier_us = list(token.batches), token.barrier_us

        def parse_read(response: Any) -> None:
            read.versions = response["versions"]
            read.token_reflected = response["token_reflected"]
            read.stale = response["stale"]
            parse_content(response)

        self._record_call(node, path, body, read, _RESPONSE_TIMEOUT_S + read.max_wait_ms / 1000, parse_read)
        return read.has_succeeded() and read.token_reflected

    def _record_call(
        self,
        node: Node,
        path: str,
        body: dict[str, Any],
        call: Call,
        timeout_s: float,
        parse_response: Callable[[Any], str | None],
        is_authorized: bool = True,
    ) -> str | None:
        """Returns the result of parse_response, or None if the call failed."""
        result = None
        call.invoked_us = self._history.get_time_us()
        try:
            try:
                call.status, content = self._connections.send_request(node.url, path, body, timeout_s, is_authorized)
            finally:
                call.completed_us = self._history.get_time_us()
            if call.status == 200:
                result = parse_response(json.loads(content))
            elif call.status != 307:
                call.error = "{code}: {message}".format_map(json.loads(content)["error"])
        except TRANSPORT_ERRORS as error:
            call.error = type(error).__name__
        except (ValueError, KeyError, TypeError) as error:
            call.error = f"MALFORMED: {error!r}"
        self._history.append_record(call)
        return result


def _parse_token(response: Any) -> str:
    return str(response["token"])


def hash_numbers(numbers: list[float]) -> str:
    return f"{zlib.crc32(repr(numbers).encode()):x}"
