"""HTTP/JSON requests over persistent connections."""

import http.client
import json
import re
import ssl
from collections import Counter
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

TRANSPORT_ERRORS = (OSError, http.client.HTTPException)


@dataclass(frozen=True)
class ClusterAccess:
    seed_urls: list[str]
    api_token: str = field(repr=False)
    ca_certificate: Path | None = None


class ConnectionPool:
    """Holds one connection per URL. It neither retries nor follows redirects. Not thread-safe."""

    def __init__(self, access: ClusterAccess) -> None:
        self._access = access
        self._connections: dict[str, http.client.HTTPConnection] = {}

    def send_request(
        self, url: str, path: str, body: dict[str, Any] | bytes | None, timeout_s: float, is_authorized: bool = True
    ) -> tuple[int, bytes]:
        """Returns the status and body of a POST, or of a GET if body is None. Raises one of TRANSPORT_ERRORS."""
        connection = self._connections.pop(url, None) or self._create_connection(url)
        connection.timeout = timeout_s
        if connection.sock is not None:
            connection.sock.settimeout(timeout_s)
        api_token = self._access.api_token if is_authorized else "incorrect-api-token"
        headers = {"Authorization": f"Bearer {api_token}", "Content-Type": "application/json"}
        try:
            if body is None:
                connection.request("GET", path, headers=headers)
            else:
                connection.request(
                    "POST", path, body if isinstance(body, bytes) else json.dumps(body).encode(), headers
                )
            response = connection.getresponse()
            content = response.read()
        except TRANSPORT_ERRORS:
            connection.close()
            raise
        self._connections[url] = connection
        return response.status, content

    def call_node(self, url: str, path: str, body: dict[str, Any] | None, timeout_s: float = 15) -> Any:
        """Returns the parsed response, or None after any failure."""
        try:
            status, content = self.send_request(url, path, body, timeout_s)
        except TRANSPORT_ERRORS:
            return None
        return json.loads(content) if status == 200 else None

    def read_metrics(self, url: str) -> Counter[str]:
        """Returns the integer parts of the metrics that have no labels, or no metrics after any failure."""
        try:
            _, content = self.send_request(url, "/metrics", None, timeout_s=1)
        except TRANSPORT_ERRORS:
            return Counter()
        matches = re.findall(r"^(tuvalu_\w+) (\d\S*)$", content.decode(), re.MULTILINE)
        return Counter({name: int(float(value)) for name, value in matches})

    def _create_connection(self, url: str) -> http.client.HTTPConnection:
        address = urlsplit(url)
        if address.scheme == "https":
            context = ssl.create_default_context(cafile=self._access.ca_certificate)
            return http.client.HTTPSConnection(address.netloc, context=context)
        return http.client.HTTPConnection(address.netloc)
