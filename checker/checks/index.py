"""The views of a history that the checks share."""

import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import Generic, NamedTuple, TypeVar

from checker import workload
from checker.history import SECOND_US, Call, Deletion, DiskSample, Fault, Footer, Header, Read, Record, RowsRead, Send

Value = TypeVar("Value")
Outcomes = Iterator[str | None]


class Row(NamedTuple):
    feature: str
    number: int

    def __str__(self) -> str:
        return f"{self.feature}[{self.number}]"


class Observation(NamedTuple):
    """One row in one response. A score shows only whether the row is present."""

    version: int
    present: bool
    value: str | None
    event_count: int | None
    read: Read

    def __str__(self) -> str:
        return (
            f"(version={self.version} present={self.present} value={self.value} event_count={self.event_count} "
            f"in {describe_call(self.read)})"
        )


class Timeline(Generic[Value]):
    """A running aggregate of timestamped values."""

    def __init__(self, entries: Iterable[tuple[int, Value]], combine: Callable[[Value, Value], Value]) -> None:
        ordered_entries = sorted(entries, key=lambda entry: entry[0])
        self._times_us = [time_us for time_us, _ in ordered_entries]
        self._aggregates = list(itertools.accumulate((value for _, value in ordered_entries), combine))

    def get_aggregate_before(self, time_us: float) -> Value | None:
        count = bisect.bisect_left(self._times_us, time_us)
        return self._aggregates[count - 1] if count else None


def describe_call(call: Call) -> str:
    interval = f"{call.invoked_us / SECOND_US:.3f}-{call.completed_us / SECOND_US:.3f} s"
    return f"{type(call).__name__} on {call.node} at {interval}"


class HistoryIndex:
    def __init__(self, records: list[Record]) -> None:
        self.header = next(record for record in records if isinstance(record, Header))
        self.footer = next((record for record in records if isinstance(record, Footer)), None)
        self.faults = [record for record in records if isinstance(record, Fault)]
        self.disk_samples = [record for record in records if isinstance(record, DiskSample)]
        self.calls = sorted((record for record in records if isinstance(record, Call)), key=lambda c: c.completed_us)
        self.sends = [call for call in self.calls if isinstance(call, Send)]
        self.deletions = [call for call in self.calls if isinstance(call, Deletion)]
        self.reads = [call for call in self.calls if isinstance(call, Read) and call.has_succeeded()]
        self.replica_reads = [read for read in self.reads if read.role == "replica"]
        self.trainer_reads = [read for read in self.reads if read.role == "trainer"]

        self.first_sent_us: dict[int, int] = {}
        self.acknowledged_us: dict[int, int] = {}
        for send in self.sends:
            self.first_sent_us[send.batch] = min(send.invoked_us, self.first_sent_us.get(send.batch, send.invoked_us))
            if send.has_succeeded():
                self.acknowledged_us.setdefault(send.batch, send.completed_us)

        self.row_events = self._count_row_events()
        self.row_shards: dict[Row, str] = {}
        for read in self.reads:
            if isinstance(read, RowsRead):
                for number, shard in zip(read.indexes, read.shards, strict=True):
                    self.row_shards.setdefault(Row(read.feature, number), str(shard))

        self.first_deletion_us: dict[Row, int] = {}
        for deletion in self.deletions:
            for number in deletion.indexes:
                self.first_deletion_us.setdefault(Row("user", number), deletion.invoked_us)
        self.all_observations = self._collect_observations()
        # Omits the absences that a deletion explains.
        self.observations = self.all_observations | {
            row: [
                item for item in self.all_observations.get(row, ()) if item.present or item.read.completed_us < time_us
            ]
            for row, time_us in self.first_deletion_us.items()
        }

    def can_expire(self, row: Row) -> bool:
        return row.feature == workload.EXPIRING_FEATURE and self.header.ttl_s is not None

    def get_read_shards(self, read: Read) -> set[str]:
        """Returns the shards of the rows at read.indexes, as far as they are known."""
        shards = (self.row_shards.get(Row(read.feature, number)) for number in read.indexes)
        return {shard for shard in shards if shard is not None}

    def get_barrier_us(self, read: Read) -> float:
        """Returns the time before which read reflects every acknowledgement, according to its token."""
        return read.barrier_us if read.token_reflected and read.barrier_us is not None else -math.inf

    def create_event_timeline(self, row: Row, batch_times_us: dict[int, int]) -> Timeline[int]:
        """Returns the running count of the row's events, each at its batch's time in batch_times_us."""
        events = self.row_events.get(row, Counter())
        entries = ((batch_times_us[batch], count) for batch, count in events.items() if batch in batch_times_us)
        return Timeline(entries, int.__add__)

    def _count_row_events(self) -> dict[Row, Counter[int]]:
        """Returns each row's event count per batch, over the valid batches that were sent."""
        row_events: dict[Row, Counter[int]] = defaultdict(Counter)
        for batch in self.first_sent_us:
            if workload.get_expected_refusal(batch) is None:
                for event in workload.create_events(batch):
                    for feature in workload.FEATURES:
                        row_events[Row(feature, getattr(event, feature))][batch] += 1
        return dict(row_events)

    def _collect_observations(self) -> dict[Row, list[Observation]]:
        """Returns each row's observations in version order."""
        observations: dict[Row, list[Observation]] = defaultdict(list)
        for read in self.reads:
            values, event_counts = (read.values, read.event_counts) if isinstance(read, RowsRead) else ([], [])
            for number, present, value, event_count in itertools.zip_longest(
                read.indexes[: len(read.present)], read.present, values, event_counts
            ):
                row = Row(read.feature, number)
                version = read.versions.get(self.row_shards.get(row, ""))
                if version is not None:
                    observations[row].append(Observation(version, present, value, event_count, read))
        for row_observations in observations.values():
            row_observations.sort(key=lambda observation: observation.version)
        return dict(observations)
