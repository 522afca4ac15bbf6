"""The calls of applications."""

import json
import operator
import os
from collections.abc import Callable, Iterable, Iterator, Mapping
from pathlib import Path
from typing import Any, Self, TypeVar

from tuvalu._calls import HedgeDelay, RetryBudget, RetryingCall
from tuvalu._cluster import GET_TOPOLOGY, Cluster, Role
from tuvalu._errors import UnknownNameError, create_invalid_argument
from tuvalu._events import EncodedEvents
from tuvalu._features import append_array, encode_row_ids, encode_score_columns
from tuvalu._nodes import Node
from tuvalu._results import Ranking, Rows, decode_ranking, decode_rows
from tuvalu._tables import Table, Values, read_table
from tuvalu._writes import Write, compute_hedge_delay, read_token
from tuvalu.v1.admin_pb2 import Topology
from tuvalu.v1.tuvalu_pb2 import DeleteRowsRequest, RowsRequest, RowsResponse, ScoreRequest, ScoreResponse

Encoded = TypeVar("Encoded")

# Below max_row_ids even for the widest rows and string IDs, so that a schema change does not alter the batches.
_MAX_DELETION_IDS = 5000

_SCORE = "/tuvalu.v1.Scoring/Score"
_GET_ROWS = "/tuvalu.v1.Rows/GetRows"
_DEFAULT_WAIT_MS = 40
_MAX_WAIT_MS = 60_000
_MAX_TOP_K = 2**31 - 1
# A token is normally reflected within this time, so a later response indicates a fault and not a wait.
_MAX_EXPECTED_WAIT_SECONDS = 0.2
_TOPOLOGY_HEDGE_DELAY_SECONDS = 0.25
_MAX_TIMEOUT_SECONDS = 1_000_000


class Client:
    """Calls a cluster, with routing, retries and hedging. Share one per process: it is safe across threads and fork.

    Every method blocks, and raises `TuvaluError`. Timeouts are in seconds, and include retries.

    Args:
        urls: One or more ingest nodes, trainers or replicas, from which the other nodes are discovered.
        api_token: A token of the cluster's `security.api_token_file`.
        zone: The `node.zone` of this machine, whose nodes are preferred.
        ca_certificate: A PEM file with the authorities of `https` URLs, in place of gRPC's default ones.
        write_timeout: The default timeout of each batch, and of a barrier.
        read_timeout: The default timeout of the other calls, to which `max_wait_ms` is added.
    """

    def __init__(
        self,
        urls: str | Iterable[str],
        api_token: str,
        *,
        zone: str = "",
        ca_certificate: str | os.PathLike[str] | None = None,
        write_timeout: float = 30.0,
        read_timeout: float = 5.0,
    ) -> None:
        seed_urls = [urls] if isinstance(urls, str) else list(urls)
        if not seed_urls:
            raise create_invalid_argument("urls", "is empty; expected the URL of at least one node")
        api_token = api_token.strip()
        if not (api_token and api_token.isascii() and api_token.isprintable()):
            raise create_invalid_argument("api_token", "expected one line of printable ASCII characters")
        self._write_timeout = _validate_timeout("write_timeout", write_timeout)
        self._read_timeout = _validate_timeout("read_timeout", read_timeout)
        certificate = None if ca_certificate is None else Path(ca_certificate).read_bytes()
        self._cluster = Cluster(seed_urls, api_token, zone, certificate)
        self._write_budget = RetryBudget()
        self._read_budget = RetryBudget()
        self._hedge_delays = {_SCORE: HedgeDelay(), _GET_ROWS: HedgeDelay()}
        try:
            self.fetch_topology()
        except BaseException:
            self.close()
            raise

    @classmethod
    def connect_local(cls, directory: str | os.PathLike[str], **options: Any) -> Self:
        """Connects to the cluster of `tuvalu up --dir directory`. `options` are those of the constructor."""
        description = json.loads((Path(directory) / "cluster.json").read_text())
        urls = [node["url"] for node in description["nodes"] if node["role"] in ("ingest", "trainer", "replica")]
        return cls(urls, description["api_token"], **options)

    def send_events(
        self, events: Table, *, batch_id: str | None = None, previous_token: str = "", timeout: float | None = None
    ) -> str:
        """Saves events, and returns a token that covers them and `previous_token`.

        The whole table is validated first, and then sent in order, in batches of at most 8,192 events. A failure after
        that raises `WriteError`. A repeated call with the same `batch_id` and events, within the cluster's retry
        horizon, trains nothing twice.
        """
        columns, event_count = read_table(events, "events")

        def encode_write(topology: Topology) -> Write:
            return Write(EncodedEvents(topology, columns, event_count).build_batches(), batch_id, previous_token)

        return self.resume_write(self._encode_input(encode_write), timeout=timeout)

    def delete_rows(self, feature: str, ids: Any, *, batch_id: str | None = None, timeout: float | None = None) -> str:
        """Deletes rows after every event acknowledged so far, and returns a token. Retries are as for `send_events`."""

        def build_requests(topology: Topology) -> Iterator[tuple[DeleteRowsRequest, int]]:
            values = encode_row_ids(topology, feature, ids)
            batch_size = min(_MAX_DELETION_IDS, topology.max_row_ids)
            for start in range(0, len(values), batch_size):
                request, batch_ids = DeleteRowsRequest(feature=feature), values[start : start + batch_size]
                _set_ids(request, batch_ids)
                yield request, len(batch_ids)

        write = self._encode_input(lambda topology: Write(build_requests(topology), batch_id))
        return self.resume_write(write, timeout=timeout)

    def resume_write(self, write: Write, *, timeout: float | None = None) -> str:
        """Sends the unacknowledged batches of a `WriteError`, and returns the token of the whole write."""
        return write.send_batches(self._cluster, self._write_budget, _select_timeout(timeout, self._write_timeout))

    def create_barrier(self, *, timeout: float | None = None) -> str:
        """Returns a token that covers every event acknowledged before this call."""
        method = "/tuvalu.v1.Ingest/CreateBarrier"
        call = RetryingCall(self._cluster, "ingest", method, self._write_budget, lambda _: b"", read_token)
        return call.run_attempts(_select_timeout(timeout, self._write_timeout), compute_hedge_delay(0))

    def score_candidates(
        self,
        request: Mapping[str, Any],
        candidates: Table,
        *,
        objective_weights: Mapping[str, float] | None = None,
        top_k: int | None = None,
        include_predictions: bool = False,
        explain: bool = False,
        min_token: str = "",
        max_wait_ms: int = _DEFAULT_WAIT_MS,
        require_dense: bool = False,
        allow_stale: bool = False,
        timeout: float | None = None,
    ) -> Ranking:
        """Scores `candidates` for `request`, which has the request-side features. The options are the API's fields."""
        columns, candidate_count = read_table(candidates, "candidates")
        message = ScoreRequest(
            columns=self._encode_input(
                lambda topology: encode_score_columns(topology, request, columns, candidate_count)
            ),
            objective_weights={name: float(weight) for name, weight in (objective_weights or {}).items()},
            top_k=None if top_k is None else _validate_integer("top_k", top_k, 1, _MAX_TOP_K),
            include_predictions=include_predictions,
            explain=explain,
            min_token=min_token,
            max_wait_ms=_validate_integer("max_wait_ms", max_wait_ms, 0, _MAX_WAIT_MS),
            require_dense=require_dense,
            allow_stale=allow_stale,
        )
        return decode_ranking(ScoreResponse.FromString(self._call_reader("replica", _SCORE, message, timeout)))

    def get_rows(
        self,
        feature: str,
        ids: Any,
        *,
        include_event_counts: bool = False,
        min_token: str = "",
        max_wait_ms: int = _DEFAULT_WAIT_MS,
        allow_stale: bool = False,
        timeout: float | None = None,
    ) -> Rows:
        """Reads embeddings from a replica, or with `include_event_counts` from a trainer."""
        message = RowsRequest(
            feature=feature,
            min_token=min_token,
            max_wait_ms=_validate_integer("max_wait_ms", max_wait_ms, 0, _MAX_WAIT_MS),
            allow_stale=allow_stale,
        )
        _set_ids(message, self._encode_input(lambda topology: encode_row_ids(topology, feature, ids)))
        role: Role = "trainer" if include_event_counts else "replica"
        return decode_rows(RowsResponse.FromString(self._call_reader(role, _GET_ROWS, message, timeout)))

    def fetch_topology(self) -> Topology:
        """Returns the cluster's current nodes, features, objectives and limits."""
        cluster = self._cluster
        call = RetryingCall(cluster, "any", GET_TOPOLOGY, self._read_budget, lambda _: b"", cluster.read_topology)
        call.run_attempts(self._read_timeout, _TOPOLOGY_HEDGE_DELAY_SECONDS)
        return Topology.FromString(cluster.topology.SerializeToString())

    def close(self) -> None:
        """Fails the pending calls of other threads, and all later ones, with UNAVAILABLE."""
        self._cluster.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _encode_input(self, encode: Callable[[Topology], Encoded]) -> Encoded:
        """The schema of a running cluster can grow, so an unknown name is an error only by the current one."""
        try:
            return encode(self._cluster.topology)
        except UnknownNameError:
            pass
        return encode(self.fetch_topology())

    def _call_reader(
        self, role: Role, method: str, message: ScoreRequest | RowsRequest, timeout: float | None
    ) -> bytes:
        request = message.SerializeToString()
        wait_seconds = message.max_wait_ms / 1000 if message.min_token else 0
        hedge_delay = self._hedge_delays[method]

        def record_latency(node: Node, seconds: float) -> None:
            # A wait for a token says nothing about the node's load.
            if not wait_seconds:
                hedge_delay.record_latency(seconds)
                node.record_latency(seconds)

        call = RetryingCall(
            self._cluster, role, method, self._read_budget, lambda _: request, lambda _, data: data, record_latency
        )
        return call.run_attempts(
            _select_timeout(timeout, self._read_timeout + wait_seconds),
            hedge_delay.seconds + min(wait_seconds, _MAX_EXPECTED_WAIT_SECONDS),
        )


def _set_ids(message: RowsRequest | DeleteRowsRequest, ids: Values) -> None:
    if isinstance(ids, list):
        message.string_ids.extend(ids)
    else:
        append_array(message, message.IDS_FIELD_NUMBER, ids)


def _select_timeout(timeout: float | None, default: float) -> float:
    return default if timeout is None else _validate_timeout("timeout", timeout)


def _validate_timeout(name: str, seconds: float) -> float:
    if not 0 < seconds <= _MAX_TIMEOUT_SECONDS:
        raise create_invalid_argument(
            name, f"is {seconds}; expected seconds above 0 and at most {_MAX_TIMEOUT_SECONDS}"
        )
    return seconds


def _validate_integer(name: str, value: int, minimum: int, maximum: int) -> int:
    if not minimum <= operator.index(value) <= maximum:
        raise create_invalid_argument(name, f"is {value}; expected {minimum} to {maximum}")
    return operator.index(value)
