"""Export, snapshot, restore and verify on an idle cluster, compared with the final read of a history."""

import json
import tempfile
from collections.abc import Callable
from pathlib import Path
from typing import Any

from checker.checks.index import HistoryIndex
from checker.history import CheckerError, RowsRead
from checker.recording.client import hash_numbers
from checker.recording.connection import ClusterAccess
from checker.recording.final_read import retry_until_success
from checker.recording.membership import Membership
from checker.recording.retrying_client import RetryingClient

_FEATURES = ("user", "clip")
_CHUNK_SIZE = 1000


class RestoreCheck:
    """run_command runs a tuvalu command on the cluster. The restore undoes the events of every other client."""

    def __init__(
        self, access: ClusterAccess, index: HistoryIndex, run_command: Callable[..., None], timeout_s: float
    ) -> None:
        membership = Membership(access)
        retry_until_success(membership.refresh_nodes, timeout_s, "discovery of the nodes before the restore")
        self._client = RetryingClient(access, membership, timeout_s)
        self._run_command = run_command
        self._id_base = index.header.id_base
        # By feature and ID, the value's hash and the event count, or None for an absent row.
        self._expected_rows: dict[str, dict[int, tuple[str, int] | None]] = {feature: {} for feature in _FEATURES}
        for read in index.trainer_reads:
            if isinstance(read, RowsRead) and read.purpose == "final" and read.feature in _FEATURES:
                for number, value, count in zip(read.indexes, read.values, read.event_counts, strict=True):
                    self._expected_rows[read.feature][self._id_base + number] = (value, count) if count else None
        if not all(any(rows.values()) for rows in self._expected_rows.values()):
            raise CheckerError("the history has no final read on a trainer to compare a restore with")

    def check_restore(self) -> None:
        with tempfile.TemporaryDirectory(prefix="tuvalu-checker-restore-") as directory_name:
            directory = Path(directory_name)
            self._compare_rows(directory, "before the snapshot")
            self._run_command("snapshot", str(directory / "snapshot"))
            self._change_rows()
            self._run_command("restore", str(directory / "snapshot"))
            self._compare_rows(directory, "after the restore")
            self._run_command("verify")

    def _change_rows(self) -> None:
        """Trains old users and new clips, which the restore undoes, and deletes users, which it does not undo."""
        users = [row_id for row_id, row in self._expected_rows["user"].items() if row][:_CHUNK_SIZE]
        first_clip = max(self._expected_rows["clip"]) + 1
        events = [
            {"user": user, "clip": clip, "author": 0, "category": 0, "action": "like"}
            for clip, user in enumerate(users, start=first_clip)
        ]
        body: dict[str, Any] = {"batch_id": f"{self._id_base}-undone", "events": events}
        self._client.wait_for_response("ingest", "/v1/events", body, "token")
        body = {"batch_id": f"{self._id_base}-deletion", "feature": "user", "ids": users[::2]}
        self._client.wait_for_response("ingest", "/v1/rows/delete", body, "token")
        self._expected_rows["clip"] |= dict.fromkeys(range(first_clip, first_clip + len(users)))
        self._expected_rows["user"] |= dict.fromkeys(users[::2])

    def _compare_rows(self, directory: Path, phase: str) -> None:
        """Takes the values from an export, which reads replicas, and the event counts from trainers."""
        for feature, expected_rows in self._expected_rows.items():
            export_file = directory / f"{feature}.jsonl"
            self._run_command("export", str(export_file), "--feature", feature)
            exported_rows = map(json.loads, export_file.read_text(encoding="utf-8").splitlines())
            values = {int(row["id"]): hash_numbers([*row["embedding"], row["bias"]]) for row in exported_rows}
            ids = list(expected_rows)
            for start in range(0, len(ids), _CHUNK_SIZE):
                body = {"feature": feature, "ids": ids[start : start + _CHUNK_SIZE]}
                for row in self._client.wait_for_response("trainer", "/v1/rows", body, "rows")["rows"]:
                    row_id = int(row["id"])
                    actual, expected = (values.get(row_id), row["event_count"]), expected_rows[row_id] or (None, 0)
                    if actual != expected:
                        raise CheckerError(
                            f"{phase}, {feature} {row_id} has the value and event count {actual}, expected {expected}"
                        )
