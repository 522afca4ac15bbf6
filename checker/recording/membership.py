"""Discovery of a cluster's nodes through /v1/topology."""

import json
import random
from typing import NamedTuple

from checker.recording.connection import TRANSPORT_ERRORS, ClusterAccess, ConnectionPool

_TIMEOUT_S = 2.0


class Node(NamedTuple):
    name: str
    role: str
    url: str
    is_scorer: bool


class Membership:
    """The nodes with a public listener. One thread refreshes it; any thread reads it.

    A node that has left the topology stays known, because an isolated node is the most likely to answer incorrectly.
    """

    def __init__(self, access: ClusterAccess) -> None:
        self._seed_urls = access.seed_urls
        self._connections = ConnectionPool(access)
        self._known_nodes: dict[str, Node] = {}
        self._live_nodes: list[Node] = []

    def refresh_nodes(self) -> bool:
        """Returns whether any node answered."""
        urls = sorted({*self._seed_urls, *(node.url for node in self._known_nodes.values())})
        for url in random.sample(urls, len(urls)):
            try:
                status, content = self._connections.send_request(url, "/v1/topology", None, _TIMEOUT_S)
            except TRANSPORT_ERRORS:
                continue
            entries = [entry for entry in json.loads(content)["nodes"] if entry["url"]] if status == 200 else []
            if entries:
                nodes = {
                    entry["name"]: Node(entry["name"], entry["role"], entry["url"], entry["scorer"])
                    for entry in entries
                }
                self._known_nodes = self._known_nodes | nodes
                self._live_nodes = [nodes[entry["name"]] for entry in entries if not entry["draining"]]
                return True
        return False

    def get_node(self, name: str) -> Node:
        return self._known_nodes[name]

    def get_known_nodes(self, *roles: str) -> list[Node]:
        return [node for node in self._known_nodes.values() if node.role in roles]

    def get_live_nodes(self, *roles: str) -> list[Node]:
        return [node for node in self._live_nodes if node.role in roles]
