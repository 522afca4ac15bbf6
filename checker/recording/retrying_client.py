"""Unrecorded calls that are repeated on random nodes until one succeeds."""

import random
from typing import Any

from checker.recording.connection import ClusterAccess, ConnectionPool
from checker.recording.final_read import retry_until_success
from checker.recording.membership import Membership


class RetryingClient:
    """Each call may take timeout_s. Not thread-safe."""

    def __init__(self, access: ClusterAccess, membership: Membership, timeout_s: float) -> None:
        self._connections = ConnectionPool(access)
        self._membership = membership
        self._timeout_s = timeout_s

    def wait_for_response(self, role: str, path: str, body: dict[str, Any] | None, required_field: str) -> Any:
        """Returns the first response of a node of role in which required_field is true."""

        def send_request() -> Any:
            url = random.choice(self._membership.get_known_nodes(role)).url
            response = self._connections.call_node(url, path, body, timeout_s=3)
            return response if response and response[required_field] else None

        return retry_until_success(send_request, self._timeout_s, f"an unrecorded call of {path}")
