"""Makes clients usable in a forked child.

Any gRPC call of a child hangs, past its deadline too, if the library was running at the fork. The library stops soon
after its last channel is closed, so the parent closes all channels and waits for that. Both processes then reconnect.
"""

import contextlib
import os
import threading
import time
import weakref
from pathlib import Path
from typing import Protocol

from tuvalu._errors import ErrorCode, TuvaluError

_THREADS_DIRECTORY = Path("/proc/self/task")
_GRPC_THREAD_NAMES = {"event_engine", "lifeguard", "grpc_global_tim"}
_STOP_TIMEOUT_SECONDS = 5.0
_POLL_INTERVAL_SECONDS = 0.002

CHANNEL_LOCK = threading.RLock()
"""Guards the channels of all clients. It is acquired before `STATE_LOCK`."""

STATE_LOCK = threading.RLock()
"""Guards the other state of all clients. gRPC's threads need it, so its holder must not call gRPC."""


class Connection(Protocol):
    def disconnect(self) -> None: ...

    def forget_pending_calls(self) -> None: ...


class _ForkHandler:
    def __init__(self) -> None:
        self._connections: weakref.WeakSet[Connection] = weakref.WeakSet()
        self._has_connected = False
        self._was_grpc_running = False
        self._is_grpc_unusable = False

    def register_connection(self, connection: Connection) -> None:
        """Requires `CHANNEL_LOCK`."""
        if self._is_grpc_unusable:
            raise TuvaluError(
                ErrorCode.INTERNAL,
                "This process was forked while gRPC was running, so its calls would hang. Close the channels of "
                'other libraries before the fork, or use the start method "spawn"',
            )
        self._connections.add(connection)
        self._has_connected = True

    def prepare_fork(self) -> None:
        CHANNEL_LOCK.acquire()
        try:
            for connection in list(self._connections):
                connection.disconnect()
            if not _THREADS_DIRECTORY.exists():
                self._was_grpc_running = self._has_connected
                return
            # After one timeout, another library evidently keeps gRPC running.
            deadline = time.monotonic() + (
                _STOP_TIMEOUT_SECONDS if self._has_connected and not self._was_grpc_running else 0
            )
            while _is_grpc_running() and time.monotonic() < deadline:
                time.sleep(_POLL_INTERVAL_SECONDS)
            self._was_grpc_running = _is_grpc_running()
        finally:
            STATE_LOCK.acquire()

    def resume_parent(self) -> None:
        STATE_LOCK.release()
        CHANNEL_LOCK.release()

    def resume_child(self) -> None:
        self._is_grpc_unusable |= self._was_grpc_running
        for connection in self._connections:
            connection.forget_pending_calls()
        self.resume_parent()


def _is_grpc_running() -> bool:
    for thread in _THREADS_DIRECTORY.iterdir():
        with contextlib.suppress(OSError):
            if (thread / "comm").read_text(errors="replace").strip() in _GRPC_THREAD_NAMES:
                return True
    return False


FORK_HANDLER = _ForkHandler()
if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=FORK_HANDLER.prepare_fork,
        after_in_parent=FORK_HANDLER.resume_parent,
        after_in_child=FORK_HANDLER.resume_child,
    )
