"""Retries and hedges idempotent calls."""

import queue
import random
import time
from collections.abc import Callable
from typing import Generic, TypeVar

from tuvalu._cluster import Cluster, Role
from tuvalu._errors import ErrorCode, TuvaluError
from tuvalu._fork import STATE_LOCK
from tuvalu._nodes import Node

Result = TypeVar("Result")

_MAX_REQUEST_BYTES = 32 << 20
_MIN_BACKOFF_SECONDS = 0.004
_MAX_BACKOFF_SECONDS = 0.2
_MAX_PENDING_ATTEMPTS = 3
# A refusal is fast, so its real latency would attract calls.
_REFUSAL_LATENCY_SECONDS = 0.5
_RETRIED_CODES = (ErrorCode.UNAVAILABLE, ErrorCode.STALE, ErrorCode.OVERLOADED)
_AMBIGUOUS_CODES = (ErrorCode.UNAVAILABLE, ErrorCode.INTERNAL, ErrorCode.DATA_LOSS)


class RetryBudget:
    """Limits hedges and retries after an overload to a burst, ten per second and a tenth of the successful calls."""

    _MAX_BURST = 100.0
    _ATTEMPTS_PER_SECOND = 10
    _ATTEMPTS_PER_SUCCESS = 0.1

    def __init__(self) -> None:
        self._attempts = self._MAX_BURST
        self._refill_time = time.monotonic()

    def record_success(self) -> None:
        with STATE_LOCK:
            self._attempts += self._ATTEMPTS_PER_SUCCESS

    def try_acquire_attempt(self) -> bool:
        with STATE_LOCK:
            now = time.monotonic()
            available = min(self._MAX_BURST, self._attempts + (now - self._refill_time) * self._ATTEMPTS_PER_SECOND)
            self._attempts, self._refill_time = available - (available >= 1), now
            return available >= 1


class HedgeDelay:
    """Follows the 95th percentile of a latency, at which the steps up and down cancel out."""

    _MIN_SECONDS = 0.005
    _MAX_SECONDS = 0.5
    _STEP_UP = 1.1
    _STEP_DOWN = _STEP_UP ** (-5 / 95)

    def __init__(self) -> None:
        self.seconds = 4 * self._MIN_SECONDS

    def record_latency(self, seconds: float) -> None:
        step = self._STEP_UP if seconds > self.seconds else self._STEP_DOWN
        self.seconds = min(self._MAX_SECONDS, max(self._MIN_SECONDS, self.seconds * step))


class RetryingCall(Generic[Result]):
    """One call, attempted on several nodes until the first response, a permanent error or the timeout.

    The next attempt starts after the hedge delay while the latest is pending, and after a backoff once it has failed.
    Attempts are not cancelled, because a late response shows that its node has recovered.
    """

    def __init__(
        self,
        cluster: Cluster,
        role: Role,
        method: str,
        budget: RetryBudget,
        build_request: Callable[[Node], bytes],
        read_response: Callable[[Node, bytes], Result],
        record_latency: Callable[[Node, float], None] | None = None,
    ) -> None:
        self._cluster = cluster
        self._role: Role = role
        self._method = method
        self._budget = budget
        self._build_request = build_request
        self._read_response = read_response
        self._record_latency = record_latency
        self._results: queue.SimpleQueue[tuple[Node, bytes | TuvaluError]] = queue.SimpleQueue()
        self._tried: list[Node] = []
        self._pending: dict[Node, float] = {}
        self._last_error: TuvaluError | None = None
        self._has_ambiguous_error = False

    def may_have_taken_effect(self) -> bool:
        return self._has_ambiguous_error or bool(self._pending)

    def run_attempts(self, timeout: float, hedge_delay: float) -> Result:
        start_time = now = next_attempt_time = time.monotonic()
        deadline = start_time + timeout
        backoff = _MIN_BACKOFF_SECONDS
        while True:
            try:
                node, result = self._results.get(timeout=max(0, min(next_attempt_time, deadline) - now))
            except queue.Empty:
                now = time.monotonic()
                if now >= deadline:
                    raise self._create_timeout_error(timeout) from None
                # The delay grows with the age of the call, so that a long outage causes few attempts.
                delay = max(hedge_delay, (now - start_time) / 4)
                is_started = self._try_start_attempt(deadline - now)
                next_attempt_time = now + (delay if is_started else min(delay, _MAX_BACKOFF_SECONDS))
                self._cluster.start_due_probes()
            else:
                del self._pending[node]
                try:
                    if isinstance(result, TuvaluError):
                        raise result
                    self._budget.record_success()
                    return self._read_response(node, result)
                except TuvaluError as error:
                    self._last_error = error
                    self._has_ambiguous_error |= error.code in _AMBIGUOUS_CODES
                    if error.code not in _RETRIED_CODES:
                        raise
                if node is self._tried[-1]:
                    next_attempt_time = time.monotonic() + backoff * random.uniform(0.5, 1)
                    backoff = min(2 * backoff, _MAX_BACKOFF_SECONDS)
            now = time.monotonic()

    def _try_start_attempt(self, timeout: float) -> bool:
        for node, start_time in self._pending.items():
            node.is_suspected |= node.last_response_time < start_time
        if len(self._pending) >= _MAX_PENDING_ATTEMPTS:
            return False
        selected = self._cluster.select_node(self._role, self._tried, list(self._pending))
        if selected is None:
            return False
        overload = self._last_error if self._last_error and self._last_error.code == ErrorCode.OVERLOADED else None
        if (self._pending or overload) and not self._budget.try_acquire_attempt():
            # A write waits for the budget. The caller of a read is better served by an early error.
            if overload and not self._pending and self._role != "ingest":
                raise overload
            return False
        self._start_attempt(selected, timeout)
        return True

    def _start_attempt(self, node: Node, timeout: float) -> None:
        request = self._build_request(node)
        if len(request) > _MAX_REQUEST_BYTES:
            message = f"The request has {len(request)} bytes; the limit is {_MAX_REQUEST_BYTES}"
            raise TuvaluError(ErrorCode.TOO_LARGE, message)
        start_time = self._pending[node] = time.monotonic()
        self._tried.append(node)

        def handle_result(result: bytes | TuvaluError) -> None:
            if isinstance(result, TuvaluError):
                if result.code == ErrorCode.OVERLOADED:
                    node.record_latency(_REFUSAL_LATENCY_SECONDS)
            elif self._record_latency is not None:
                self._record_latency(node, time.monotonic() - start_time)
            self._results.put((node, result))

        # The call's own timeout must come first, because it reports the last error of any node.
        node.start_call(self._method, request, timeout + _MAX_BACKOFF_SECONDS, handle_result)

    def _create_timeout_error(self, timeout: float) -> TuvaluError:
        target = "node" if self._role == "any" else f"{self._role} node"
        message = f"No {target} responded within {timeout:g} s"
        if self._last_error is None:
            return TuvaluError(ErrorCode.UNAVAILABLE, message if self._tried else f"{message}; the topology lists none")
        # OVERLOADED implies that nothing was saved, so it is reported only if every attempt was refused.
        is_ambiguous = self._last_error.code == ErrorCode.OVERLOADED and self.may_have_taken_effect()
        code = ErrorCode.UNAVAILABLE if is_ambiguous else self._last_error.code
        return TuvaluError(code, f"{message}; last error: {self._last_error.message}")
