"""An overload of ingest by clients that retry at once. Its calls are not recorded, but its events are counted."""

import json
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from checker import workload
from checker.history import NO_RESPONSE, CheckerError
from checker.recording.connection import TRANSPORT_ERRORS, ClusterAccess, ConnectionPool
from checker.recording.final_read import retry_until_success
from checker.recording.membership import Membership
from checker.recording.retrying_client import RetryingClient

# Their bodies of 2.8 MB together exceed the default frontend.max_in_flight_size of two ingest nodes.
DEFAULT_CLIENT_COUNT = 128
_EVENTS_PER_BATCH = 25_000
_RESPONSE_TIMEOUT_S = 12.0
_MAX_WAIT_MS = 1000


class Flood:
    """Every event has the same user, whose event_count must equal the number of acknowledged events."""

    def __init__(self, access: ClusterAccess, timeout_s: float) -> None:
        self._access = access
        self._timeout_s = timeout_s
        self._membership = Membership(access)
        self._client = RetryingClient(access, self._membership, timeout_s)
        self._cancelled = threading.Event()
        # The recorder's IDs start at 2^40.
        self._user = random.SystemRandom().randrange(1 << 38, 1 << 39)
        events = [
            workload.Event(self._user, row_id, row_id, row_id, "like" if row_id % 2 else "skip")._asdict()
            for row_id in range(self._user, self._user + _EVENTS_PER_BATCH)
        ]
        self._encoded_events = json.dumps(events).encode()

    def overload_cluster(self, client_count: int, duration_s: float) -> str:
        """Sends batches for duration_s, waits until they are trained, and returns a description with the counts."""
        retry_until_success(self._membership.refresh_nodes, self._timeout_s, "discovery of the flood's ingest nodes")
        end_s = time.monotonic() + duration_s
        with ThreadPoolExecutor(client_count) as executor:
            try:
                futures = [executor.submit(self._send_batches, client, end_s) for client in range(client_count)]
                statuses = sum((future.result() for future in futures), Counter[int]())
            finally:
                self._cancelled.set()
        expected_count = statuses[200] * _EVENTS_PER_BATCH
        event_count = self._read_event_count()
        if event_count != expected_count:
            raise CheckerError(f"the flood's user {self._user} has {event_count} events, expected {expected_count}")
        return f"overload ({event_count} events, {statuses.total() - statuses[200]} retries)"

    def _send_batches(self, client: int, end_s: float) -> Counter[int]:
        """Returns the number of attempts per HTTP status. The last batch too is retried until it is acknowledged."""
        connections = ConnectionPool(self._access)
        statuses = Counter[int]()
        status = NO_RESPONSE
        while (status != 200 or time.monotonic() < end_s) and not self._cancelled.is_set():
            url = random.choice(self._membership.get_known_nodes("ingest")).url
            body = b'{"batch_id":"%d-%d","events":%s}' % (client, statuses[200], self._encoded_events)
            try:
                status, content = connections.send_request(url, "/v1/events", body, _RESPONSE_TIMEOUT_S)
            except TRANSPORT_ERRORS as error:
                status, content = NO_RESPONSE, repr(error).encode()
            statuses[status] += 1
            can_retry = status in (NO_RESPONSE, 429, 503) and time.monotonic() < end_s + self._timeout_s
            if status != 200 and not can_retry:
                raise CheckerError(f"the last attempt of a flood's batch has status {status}: {content.decode()}")
        return statuses

    def _read_event_count(self) -> int:
        token = self._client.wait_for_response("ingest", "/v1/barrier", {}, "token")["token"]
        body = {"feature": "user", "ids": [self._user], "min_token": token, "max_wait_ms": _MAX_WAIT_MS}
        return int(
            self._client.wait_for_response("trainer", "/v1/rows", body, "token_reflected")["rows"][0]["event_count"]
        )
