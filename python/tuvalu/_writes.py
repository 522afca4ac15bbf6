"""Sends the batches of a write in order, and repeats none once the cluster may have forgotten its first attempt."""

import math
import time
import uuid
from collections.abc import Iterable
from dataclasses import dataclass

from tuvalu._calls import RetryBudget, RetryingCall
from tuvalu._cluster import Cluster
from tuvalu._errors import ErrorCode, TuvaluError, create_invalid_argument
from tuvalu._nodes import Node
from tuvalu._tokens import merge_tokens
from tuvalu.v1.tuvalu_pb2 import DeleteRowsRequest, SendEventsRequest, TokenResponse

_MAX_BATCH_ID_LENGTH = 256
_MIN_HEDGE_DELAY_SECONDS = 0.2
_HEDGE_DELAY_SECONDS_PER_BYTE = 1e-6


@dataclass(frozen=True)
class _FirstAttempt:
    """Has both clocks, because one stops during a suspension of the machine and the other can be set back."""

    monotonic_time: float
    unix_time: float
    horizon_seconds: float


@dataclass
class _Batch:
    request: bytes
    row_count: int
    token: str = ""
    first_attempt: _FirstAttempt | None = None
    """Present once an attempt may have saved the batch."""


class Write:
    """The batches of one call of `send_events` or `delete_rows`, and their progress."""

    def __init__(
        self,
        requests: Iterable[tuple[SendEventsRequest | DeleteRowsRequest, int]],
        batch_id: str | None,
        previous_token: str = "",
    ) -> None:
        self._previous_token = merge_tokens(previous_token)
        self._is_deletion = False
        self._batches: list[_Batch] = []
        prefix = uuid.uuid4().hex if batch_id is None else batch_id
        start_row = 0
        for request, row_count in requests:
            suffix = f"/{start_row}" if start_row else ""
            if not 0 < len(prefix) <= _MAX_BATCH_ID_LENGTH - len(suffix):
                problem = f"has {len(prefix)} characters; expected 1 to {_MAX_BATCH_ID_LENGTH - len(suffix)}"
                raise create_invalid_argument("batch_id", problem)
            request.batch_id = prefix + suffix
            if isinstance(request, DeleteRowsRequest):
                self._is_deletion = True
            elif start_row == 0:
                request.previous_token = previous_token
            self._batches.append(_Batch(request.SerializeToString(), row_count))
            start_row += row_count

    @property
    def saved_count(self) -> int:
        """The number of leading events or IDs that the cluster has acknowledged."""
        return sum(batch.row_count for batch in self._batches if batch.token)

    @property
    def uncertain_count(self) -> int:
        """The number of events or IDs after those that may have been saved. No later one was sent."""
        return sum(batch.row_count for batch in self._batches if batch.first_attempt and not batch.token)

    def send_batches(self, cluster: Cluster, budget: RetryBudget, timeout: float) -> str:
        for batch in self._batches:
            if not batch.token:
                self._send_batch(batch, cluster, budget, timeout)
        tokens = [batch.token for batch in self._batches] or [self._previous_token]
        return tokens[0] if len(tokens) == 1 else merge_tokens(*tokens)

    def _send_batch(self, batch: _Batch, cluster: Cluster, budget: RetryBudget, timeout: float) -> None:
        is_repetition = batch.first_attempt is not None
        first = batch.first_attempt = batch.first_attempt or _FirstAttempt(
            time.monotonic(), time.time(), cluster.find_shortest_horizon(math.inf)
        )
        message_type = DeleteRowsRequest if self._is_deletion else SendEventsRequest

        def build_request(node: Node) -> bytes:
            horizon = min(first.horizon_seconds, cluster.find_shortest_horizon(first.unix_time))
            remaining = horizon - max(time.monotonic() - first.monotonic_time, time.time() - first.unix_time)
            if remaining <= 0:
                raise create_invalid_argument(
                    "write",
                    f"a batch is not sent again, because its first attempt is older than ingest.retry_horizon "
                    f"({horizon:g} s) and it could take effect twice",
                )
            node_time = cluster.estimate_unix_time(node)
            if node_time is None or horizon == math.inf:
                return batch.request
            # Half of the horizon tolerates the largest error of the estimate, in both directions.
            deadline = int(1000 * (node_time + min(remaining, horizon / 2)))
            return batch.request + message_type(deadline_unix_ms=deadline).SerializeToString()

        method = "/tuvalu.v1.Ingest/" + ("DeleteRows" if self._is_deletion else "SendEvents")
        call = RetryingCall(cluster, "ingest", method, budget, build_request, read_token)
        try:
            batch.token = call.run_attempts(timeout, compute_hedge_delay(len(batch.request)))
        except TuvaluError as error:
            if not is_repetition and not call.may_have_taken_effect():
                batch.first_attempt = None
            raise WriteError(error.code, error.message, self) from None


class WriteError(TuvaluError):
    """A failed write. `Client.resume_write(error.write)` sends the remainder, and nothing takes effect twice."""

    def __init__(self, code: ErrorCode, message: str, write: Write) -> None:
        super().__init__(code, message)
        self.args = (code, message, write)
        self.write = write

    def __str__(self) -> str:
        return (
            f"{super().__str__()} (saved_count={self.write.saved_count}, uncertain_count={self.write.uncertain_count})"
        )


def compute_hedge_delay(request_bytes: int) -> float:
    return _MIN_HEDGE_DELAY_SECONDS + _HEDGE_DELAY_SECONDS_PER_BYTE * request_bytes


def read_token(_: Node, response: bytes) -> str:
    return TokenResponse.FromString(response).token
