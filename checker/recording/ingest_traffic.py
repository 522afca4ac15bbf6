"""The clients that send batches and create barriers."""

import itertools
import random
import threading
import time
from collections import deque

from checker import workload
from checker.history import Send
from checker.recording.client import RecordingClient, Token
from checker.recording.membership import Membership

_MAX_TOKEN_BATCHES = 4
_ABANDON_PROBABILITY = 0.1
_RETRY_DELAY_S = 0.05
_FIRST_TIMEOUT_S = 1.0
_MAX_TIMEOUT_S = 5.0


class IngestTraffic:
    """Publishes the newest batch number and tokens to the readers. Each method runs on its own threads.

    Unlike batch_tokens, writer_tokens omits the duplicates, whose batches may have been visible for a long time.
    """

    def __init__(self, membership: Membership, stopped: threading.Event) -> None:
        self._membership = membership
        self._stopped = stopped
        self._batch_numbers = itertools.count()
        self.newest_batch = 0
        self.acknowledged_batches: set[int] = set()
        self.batch_tokens: deque[Token] = deque(maxlen=1)
        self.writer_tokens: deque[Token] = deque(maxlen=1)
        self.barrier_tokens: deque[Token] = deque(maxlen=1)
        self.last_failure_time_s = float("-inf")

    def allocate_batch(self) -> int:
        self.newest_batch = batch = next(self._batch_numbers)
        return batch

    def send_new_batches(self, client: RecordingClient, interval_s: float) -> None:
        token = None
        while not self._stopped.wait(random.uniform(0, 2 * interval_s)):
            if token and len(token.batches) == _MAX_TOKEN_BATCHES:
                token = None
            token = self._send_with_retries(client, self.allocate_batch(), token) or token

    def send_duplicates(self, client: RecordingClient, interval_s: float) -> None:
        """Resends batches that are in flight, recent or old."""
        while not self._stopped.wait(random.uniform(0, 2 * interval_s)):
            max_distance = random.choice((0, 8, 200, self.newest_batch))
            batch = max(0, self.newest_batch - random.randint(0, max_distance))
            node = random.choice(self._membership.get_known_nodes("ingest"))
            send = Send(node=node.name, batch=batch, is_duplicate=True)
            self._publish_outcome(send, client.send_batch(node, send, None, _FIRST_TIMEOUT_S))

    def create_barriers(self, client: RecordingClient, interval_s: float) -> None:
        while not self._stopped.wait(random.uniform(0, 2 * interval_s)):
            if token := client.create_barrier(random.choice(self._membership.get_known_nodes("ingest"))):
                self.barrier_tokens.append(token)

    def _send_with_retries(self, client: RecordingClient, batch: int, previous_token: Token | None) -> Token | None:
        """Abandons some batches after one attempt, which leaves their outcome unknown."""
        is_last_attempt = workload.get_expected_refusal(batch) is not None or random.random() < _ABANDON_PROBABILITY
        node = None
        timeout_s = _FIRST_TIMEOUT_S
        while True:
            other_nodes = [other for other in self._membership.get_live_nodes("ingest") if other != node]
            node = random.choice(other_nodes or self._membership.get_known_nodes("ingest"))
            send = Send(node=node.name, batch=batch, is_last_attempt=is_last_attempt)
            token = client.send_batch(node, send, previous_token, timeout_s)
            self._publish_outcome(send, token)
            if token or is_last_attempt or self._stopped.wait(_RETRY_DELAY_S):
                return token
            timeout_s = min(timeout_s * 1.2, _MAX_TIMEOUT_S)

    def _publish_outcome(self, send: Send, token: Token | None) -> None:
        if token:
            self.acknowledged_batches.add(send.batch)
            self.batch_tokens.append(token)
            if not send.is_duplicate:
                self.writer_tokens.append(token)
        elif workload.get_expected_refusal(send.batch) is None:
            self.last_failure_time_s = time.monotonic()
