"""Tokens, barriers, age_ms and P6: a response reflects what it claims to reflect.

If any node shows a clip as absent at version v, a response that reflects the clip's batch must read its shard above v.
"""

from collections import defaultdict
from collections.abc import Callable
from typing import NamedTuple

from checker import workload
from checker.checks.index import HistoryIndex, Observation, Outcomes, Row, Timeline, describe_call
from checker.checks.versions import create_version_timelines
from checker.history import SECOND_US, Read, ScoreRead

# Covers the rounding of age_ms, and the rate difference of two machines' monotonic clocks.
_CLOCK_TOLERANCE_US = 2000
_CLOCK_RATE_TOLERANCE = 1.001


class _Absence(NamedTuple):
    """The highest version at which a clip was observed to be absent."""

    shard: str
    batch: int
    observation: Observation


def check_batch_tokens(index: HistoryIndex) -> Outcomes:
    absences: dict[int, list[_Absence]] = defaultdict(list)
    for absence in _find_absences(index):
        absences[absence.batch].append(absence)
    for read in index.reads:
        if read.token_reflected and read.token_batches:
            shards = index.get_read_shards(read)
            covered = [item for batch in read.token_batches for item in absences[batch] if item.shard in shards]
            yield _find_missing_batch(index, read, covered)


def check_barriers(index: HistoryIndex) -> Outcomes:
    reads = [read for read in index.reads if read.token_reflected and read.barrier_us is not None]
    return _check_acknowledgements_before(index, reads, index.get_barrier_us)


def check_reported_ages(index: HistoryIndex) -> Outcomes:
    def get_claimed_time_us(read: Read) -> float:
        assert isinstance(read, ScoreRead)
        return _subtract_duration(read.invoked_us, read.age_ms / 1000)

    reads: list[Read] = [read for read in index.reads if isinstance(read, ScoreRead)]
    return _check_acknowledgements_before(index, reads, get_claimed_time_us)


def check_stale_flags(index: HistoryIndex) -> Outcomes:
    return _check_stale_flags(index, index.replica_reads)


def check_trainer_stale_flags(index: HistoryIndex) -> Outcomes:
    return _check_stale_flags(index, index.trainer_reads)


def check_lagging_copies_unused(index: HistoryIndex) -> Outcomes:
    return _check_lagging_copies_unused(index, index.replica_reads)


def check_lagging_trainer_copies_unused(index: HistoryIndex) -> Outcomes:
    return _check_lagging_copies_unused(index, index.trainer_reads)


def _check_stale_flags(index: HistoryIndex, reads: list[Read]) -> Outcomes:
    unflagged_reads = [read for read in reads if not read.stale]
    return _check_acknowledgements_before(
        index, unflagged_reads, lambda read: _subtract_duration(read.invoked_us, index.header.max_lag_s)
    )


def _check_lagging_copies_unused(index: HistoryIndex, reads: list[Read]) -> Outcomes:
    """Without allow_stale, a response has every step that any node reported more than max_lag before the request."""
    timelines = create_version_timelines(index.reads, lambda _, shard: shard)
    for read in reads:
        if not read.allow_stale:
            time_us = _subtract_duration(read.invoked_us, index.header.max_lag_s)
            for shard, version in read.versions.items():
                if earlier := timelines[shard].get_aggregate_before(time_us):
                    yield (
                        None
                        if version >= earlier[0]
                        else f"{describe_call(read)} uses version {version} of shard {shard}, more than "
                        f"{index.header.max_lag_s:g} s after version {earlier[0]} in {describe_call(earlier[1])}"
                    )


def _subtract_duration(time_us: int, duration_s: float) -> float:
    return time_us - duration_s * SECOND_US * _CLOCK_RATE_TOLERANCE - _CLOCK_TOLERANCE_US


def _check_acknowledgements_before(
    index: HistoryIndex, reads: list[Read], get_claimed_time_us: Callable[[Read], float]
) -> Outcomes:
    """Checks that each read reflects every batch that was acknowledged before its claimed time."""
    entries: dict[str, list[tuple[int, _Absence]]] = defaultdict(list)
    for absence in _find_absences(index):
        entries[absence.shard].append((index.acknowledged_us[absence.batch], absence))
    timelines = {
        shard: Timeline(values, lambda old, new: new if new.observation.version > old.observation.version else old)
        for shard, values in entries.items()
    }
    for read in reads:
        time_us = get_claimed_time_us(read)
        shards = index.get_read_shards(read) & timelines.keys()
        covered = [newest for shard in shards if (newest := timelines[shard].get_aggregate_before(time_us))]
        evidence = _find_missing_batch(index, read, covered)
        yield evidence and f"{evidence}; it must reflect acknowledgements before {time_us / SECOND_US:.3f} s"


def _find_missing_batch(index: HistoryIndex, read: Read, covered: list[_Absence]) -> str | None:
    for shard, batch, observation in covered:
        if shard in read.versions and read.versions[shard] <= observation.version:
            return (
                f"{describe_call(read)} uses version {read.versions[shard]} of shard {shard}, which lacks batch "
                f"{batch}, acknowledged at {index.acknowledged_us[batch] / SECOND_US:.3f} s: {observation}"
            )
    return None


def _find_absences(index: HistoryIndex) -> list[_Absence]:
    absences = []
    for batch in index.acknowledged_us:
        for number in workload.get_clip_indexes([batch]):
            row = Row("clip", number)
            if absent := [observation for observation in index.observations.get(row, ()) if not observation.present]:
                absences.append(_Absence(index.row_shards[row], batch, absent[-1]))
    return absences
