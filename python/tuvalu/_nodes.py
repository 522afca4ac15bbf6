"""The connection to one node, and this client's observations of it."""

import math
import time
from collections.abc import Callable
from urllib.parse import urlsplit

import grpc

from tuvalu._errors import ErrorCode, TuvaluError, create_invalid_argument
from tuvalu._fork import CHANNEL_LOCK, FORK_HANDLER, STATE_LOCK

_CHANNEL_OPTIONS = [
    ("grpc.enable_retries", 0),
    ("grpc.enable_http_proxy", 0),
    ("grpc.use_local_subchannel_pool", 1),
    ("grpc.max_receive_message_length", 256 << 20),
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.keepalive_timeout_ms", 10_000),
    # By default these grow to two minutes and are 30 s, for which a restarted node would stay unused.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 500),
    ("grpc.dns_min_time_between_resolutions_ms", 1000),
]
_CODES_BY_STATUS = {
    "INVALID_ARGUMENT": ErrorCode.INVALID_ARGUMENT,
    "UNIMPLEMENTED": ErrorCode.INVALID_ARGUMENT,
    "UNAUTHENTICATED": ErrorCode.UNAUTHENTICATED,
    "PERMISSION_DENIED": ErrorCode.PERMISSION_DENIED,
    "RESOURCE_EXHAUSTED": ErrorCode.OVERLOADED,
}
_LATENCY_TIME_CONSTANT_SECONDS = 0.5
_MIN_LATENCY_SECONDS = 0.0001


class Node:
    """A node is suspected from an unavailable or late response until its next successful one."""

    def __init__(self, url: str, api_token: str, ca_certificate: bytes | None) -> None:
        parts = urlsplit(url)
        if parts.scheme not in ("http", "https") or not parts.netloc.rpartition(":")[2].isdigit():
            raise create_invalid_argument("url", f"is {url!r}; expected http://HOST:PORT or https://HOST:PORT")
        self.url = url
        self.zone = ""
        self.is_suspected = False
        self.is_probing = False
        self.last_response_time = -math.inf
        self.clock_offset_seconds: float | None = None
        """The node's Unix time minus this process's monotonic clock."""
        self.clock_read_time = -math.inf
        self._address = parts.netloc
        self._uses_tls = parts.scheme == "https"
        self._metadata = (("authorization", f"Bearer {api_token}"),)
        self._ca_certificate = ca_certificate
        self._channel: grpc.Channel | None = None
        self._pending_count = 0
        self._latency_seconds = 0.0
        self._latency_time = 0.0

    def start_call(
        self, method: str, request: bytes, timeout: float, handle_result: Callable[[bytes | TuvaluError], None]
    ) -> None:
        """`handle_result` runs once, on any thread."""

        def finish_call(future: grpc.Future) -> None:
            # A call whose channel is closed meanwhile can have the status OK and no response.
            response = future.result() if future.code() == grpc.StatusCode.OK else None
            result = self._convert_error(future) if response is None else response
            with STATE_LOCK:
                self._pending_count -= 1
                if not isinstance(result, TuvaluError):
                    self.is_suspected, self.last_response_time = False, time.monotonic()
                elif result.code in (ErrorCode.UNAVAILABLE, ErrorCode.STALE):
                    self.is_suspected = True
            handle_result(result)

        with CHANNEL_LOCK:
            future = self._connect().unary_unary(method).future(request, timeout=timeout, metadata=self._metadata)
        with STATE_LOCK:
            self._pending_count += 1
        future.add_done_callback(finish_call)

    def estimate_latency(self, now: float) -> float:
        return self._latency_seconds * math.exp((self._latency_time - now) / _LATENCY_TIME_CONSTANT_SECONDS)

    def estimate_cost(self, now: float) -> float:
        return (self.estimate_latency(now) + _MIN_LATENCY_SECONDS) * (self._pending_count + 1)

    def record_latency(self, seconds: float) -> None:
        """The estimate is the highest recent sample. It decays, so that a node that was slow is tried again."""
        now = time.monotonic()
        self._latency_seconds, self._latency_time = max(seconds, self.estimate_latency(now)), now

    def disconnect(self) -> None:
        """Fails the pending calls with UNAVAILABLE. The next call connects again."""
        with CHANNEL_LOCK:
            channel, self._channel = self._channel, None
            if channel is not None:
                channel.close()

    def forget_pending_calls(self) -> None:
        self.is_probing, self._pending_count = False, 0

    def _connect(self) -> grpc.Channel:
        if self._channel is None:
            FORK_HANDLER.register_connection(self)
            if self._uses_tls:
                credentials = grpc.ssl_channel_credentials(self._ca_certificate)
                self._channel = grpc.secure_channel(self._address, credentials, _CHANNEL_OPTIONS)
            else:
                self._channel = grpc.insecure_channel(self._address, _CHANNEL_OPTIONS)
        return self._channel

    def _convert_error(self, call: grpc.Call) -> TuvaluError:
        """A status without the trailer comes from the transport or from a proxy."""
        code_name = dict(call.trailing_metadata() or ()).get("tuvalu-error-code")
        if code_name in ErrorCode.__members__:
            return TuvaluError(ErrorCode[str(code_name)], call.details())
        status = call.code().name
        return TuvaluError(
            _CODES_BY_STATUS.get(status, ErrorCode.UNAVAILABLE), f"{self.url}: {status}: {call.details()}"
        )
