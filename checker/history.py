"""The records of a history, and its file format.

A history is gzipped JSON Lines. Each line has the fields of one record class below and the class name as "type". The
first line is the Header. Times are microseconds on the recorder's monotonic clock, with 0 at Header.start_unix_s.
"""

import gzip
import json
import threading
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

FORMAT_VERSION = 2
SECOND_US = 1_000_000
NO_RESPONSE = 0
DENSE_SHARD = "dense"


class CheckerError(Exception):
    """A failure that the command line reports in one line."""


@dataclass(kw_only=True)
class Header:
    format_version: int = FORMAT_VERSION
    start_unix_s: float
    id_base: int
    max_lag_s: float
    ttl_s: float | None
    has_dormant_rows: bool = False


@dataclass(kw_only=True)
class Call:
    """One HTTP request. After a timeout or a connection error, status is NO_RESPONSE."""

    node: str
    invoked_us: int = 0
    completed_us: int = 0
    status: int = NO_RESPONSE
    error: str = ""

    def has_succeeded(self) -> bool:
        return self.status == 200 and not self.error


@dataclass(kw_only=True)
class Send(Call):
    batch: int
    is_duplicate: bool = False
    is_last_attempt: bool = False


@dataclass(kw_only=True)
class Barrier(Call):
    pass


@dataclass(kw_only=True)
class Deletion(Call):
    """One attempt to delete the users at indexes."""

    indexes: list[int]


@dataclass(kw_only=True)
class Read(Call):
    """A request for the rows of one feature at indexes.

    Its min_token covers token_batches, or is from a barrier that was invoked at barrier_us. With the purpose
    "deletion", it is from the deletion of these rows.
    """

    role: str
    feature: str
    indexes: list[int]
    purpose: Literal["sample", "probe", "deletion", "final"] = "sample"
    token_batches: list[int] = field(default_factory=list)
    barrier_us: int | None = None
    max_wait_ms: int = 0
    allow_stale: bool = False
    versions: dict[str, int] = field(default_factory=dict)
    token_reflected: bool = False
    stale: bool = False
    present: list[bool] = field(default_factory=list)


@dataclass(kw_only=True)
class RowsRead(Read):
    """Each of values is a hash of a row's embedding and bias. Only trainers report event_counts."""

    shards: list[int] = field(default_factory=list)
    values: list[str] = field(default_factory=list)
    event_counts: list[int] = field(default_factory=list)


@dataclass(kw_only=True)
class ScoreRead(Read):
    """Scores of the clips at indexes. A clip is present if it scores differently from a clip that has no row."""

    context: Literal["hot", "constant"]
    scores_hash: str = ""
    age_ms: int = 0


@dataclass(kw_only=True)
class Fault:
    """The flags select the time limits that apply to the nodes other than nodes."""

    description: str
    start_us: int
    end_us: int
    nodes: list[str] = field(default_factory=list)
    is_single_failure: bool = False
    is_slowdown: bool = False
    is_overload: bool = False


@dataclass(kw_only=True)
class DiskSample:
    """A node's row counts, and its disk reads and promotions during an interval with only recorded calls."""

    node: str
    row_count: int
    dormant_row_count: int
    read_count: int
    promoted_count: int


@dataclass(kw_only=True)
class Footer:
    """Lists the nodes that answered the whole final read, and what did not succeed within its timeout."""

    final_nodes: list[str]
    failures: list[str]


Record = Header | Call | Fault | DiskSample | Footer
_RECORD_TYPES: dict[str, Any] = {
    record_type.__name__: record_type
    for record_type in (Header, Send, Barrier, Deletion, RowsRead, ScoreRead, Fault, DiskSample, Footer)
}


class HistoryWriter:
    """Appends records to a history file, and owns the history's clock. Thread-safe."""

    def __init__(self, path: Path, header: Header) -> None:
        self.header = header
        self._origin_ns = time.monotonic_ns()
        self._file = gzip.open(path, "wt", compresslevel=6, encoding="utf-8")  # noqa: SIM115
        self._lock = threading.Lock()
        self.append_record(header)

    def get_time_us(self) -> int:
        return (time.monotonic_ns() - self._origin_ns) // 1000

    def append_record(self, record: Record) -> None:
        line = json.dumps({"type": type(record).__name__, **vars(record)}, separators=(",", ":"))
        with self._lock:
            self._file.write(line + "\n")

    def close(self) -> None:
        with self._lock:
            self._file.close()


def read_history(path: Path) -> list[Record]:
    """Returns the records of path. A file that an interrupted recorder left yields its complete records."""
    records: list[Record] = []
    with gzip.open(path, "rt", encoding="utf-8") as file:
        try:
            for line in file:
                fields = json.loads(line)
                if not records and fields.get("format_version") != FORMAT_VERSION:
                    raise CheckerError(
                        f"{path}: format_version is {fields.get('format_version')}, expected {FORMAT_VERSION}"
                    )
                records.append(_RECORD_TYPES[fields.pop("type")](**fields))
        except EOFError:
            pass  # The missing Footer is reported as a violation.
        except (ValueError, KeyError, TypeError) as error:
            raise CheckerError(f"{path}: line {len(records) + 1} is not a history record: {error!r}") from error
    if not records:
        raise CheckerError(f"{path} has no header")
    return records


def read_faults(path: Path, header: Header) -> list[Fault]:
    """Reads a JSON Lines file of faults with Unix times, and converts them to the clock of header's history."""
    faults = []
    for line_number, line in enumerate(path.read_text(encoding="utf-8").splitlines(), start=1):
        if not line.strip():
            continue
        try:
            fields = json.loads(line)
            start_us, end_us = (round((fields.pop(key) - header.start_unix_s) * SECOND_US) for key in ("start", "end"))
            faults.append(Fault(start_us=start_us, end_us=end_us, **fields))
        except (ValueError, KeyError, TypeError) as error:
            raise CheckerError(f"{path}: line {line_number} is not a fault: {error!r}") from error
    return faults
