"""Scripted gRPC servers, for faults that a real cluster cannot produce on demand."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import grpc
from google.protobuf.message import Message

from tuvalu.v1.admin_pb2 import Topology
from tuvalu.v1.tuvalu_pb2 import ScoreResponse, SendEventsRequest, TokenResponse

TOKEN = "AQAAAAAAAAAAAAHPy8I6"
PAUSE = "PAUSE"
"""In place of an error code: no response until the cluster stops."""


@dataclass(frozen=True)
class Call:
    node: str
    method: str
    request: bytes


class FakeCluster:
    def __init__(self) -> None:
        self.topology = Topology(
            features=[
                Topology.Feature(name="user", request_side=True),
                Topology.Feature(name="clip", optional=True),
                Topology.Feature(name="city", optional=True, string_ids=True),
                Topology.Feature(name="tags", optional=True, max_ids=100),
                Topology.Feature(name="duration", optional=True, numeric=True),
            ],
            objectives=["watch", "like"],
            max_values={"watch": 300},
            action_labels={"skip": False, "view": True},
            max_events=3000,
            max_request_ids=300_000,
            max_row_ids=5000,
            retry_horizon_ms=3_600_000,
        )
        self.calls: list[Call] = []
        self.clock_offset_seconds = 0.0
        self.select_error: Callable[[Call], str | None] = lambda _: None
        self._stopped = threading.Event()
        self._servers: list[grpc.Server] = []
        for role in ("ingest", "replica"):
            for zone in "ab":
                self.add_node(role, zone)

    def add_node(self, role: str, zone: str) -> None:
        name = f"{role}-{zone}"
        server = grpc.server(ThreadPoolExecutor(16))
        for service, method in (
            ("Admin", "GetTopology"),
            ("Ingest", "SendEvents"),
            ("Ingest", "DeleteRows"),
            ("Scoring", "Score"),
        ):
            handlers = {method: grpc.unary_unary_rpc_method_handler(self._create_handler(name, method))}
            server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler(f"tuvalu.v1.{service}", handlers)])
        url = f"http://127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        server.start()
        self._servers.append(server)
        self.topology.nodes.add(name=name, role=role, zone=zone, url=url, ready=True)

    def script_errors(self, *codes: str | None) -> None:
        """The next calls get these errors, and None is a success."""
        remaining = iter(codes)
        self.select_error = lambda _: next(remaining, None)

    def list_batches(self) -> list[SendEventsRequest]:
        return [SendEventsRequest.FromString(call.request) for call in self.calls if call.method == "SendEvents"]

    def stop(self) -> None:
        self._stopped.set()
        for server in self._servers:
            server.stop(0)

    def _create_handler(self, node: str, method: str) -> Callable[[bytes, Any], bytes]:
        def handle_call(request: bytes, context: Any) -> bytes:
            if method == "GetTopology":
                clock = Topology(unix_ms=int(1000 * (time.time() + self.clock_offset_seconds)))
                return self.topology.SerializeToString() + clock.SerializeToString()
            call = Call(node, method, request)
            self.calls.append(call)
            code = self.select_error(call)
            if code == PAUSE:
                self._stopped.wait()
            elif code:
                context.set_trailing_metadata([("tuvalu-error-code", code)])
                context.abort(grpc.StatusCode.UNKNOWN, f"scripted {code}")
            response: Message = (
                ScoreResponse(scores=[0.5], replica=node) if method == "Score" else TokenResponse(token=TOKEN)
            )
            return response.SerializeToString()

        return handle_call
