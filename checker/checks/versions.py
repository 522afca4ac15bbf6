"""P4 and P5: a shard's version determines its content, and a node's versions never decrease."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Hashable

from checker import workload
from checker.checks.index import HistoryIndex, Observation, Outcomes, Row, Timeline, describe_call
from checker.history import DENSE_SHARD, Read, RowsRead, ScoreRead


def check_equal_rows_at_equal_versions(index: HistoryIndex) -> Outcomes:
    for row, observations in index.all_observations.items():
        for _, group in itertools.groupby(observations, lambda observation: observation.version):
            reference, *others = sorted(group, key=lambda item: (item.event_count is None, item.value is None))
            for other in others:
                is_equal = (
                    other.present == reference.present
                    and other.value in (None, reference.value)
                    and other.event_count in (None, reference.event_count)
                )
                yield None if is_equal else f"{row} differs at one version: {reference} and {other}"


def check_steps_in_order(index: HistoryIndex) -> Outcomes:
    """At a higher version, a row that cannot expire is still present and has no fewer events."""
    for row, observations in index.observations.items():
        if not index.can_expire(row):
            counted = [observation for observation in observations if observation.event_count is not None]
            for earlier, later in itertools.chain(itertools.pairwise(observations), itertools.pairwise(counted)):
                if earlier.version < later.version:
                    has_fewer_events = later.event_count is not None and later.event_count < (earlier.event_count or 0)
                    has_regressed = has_fewer_events or (earlier.present and not later.present)
                    yield f"{row} regressed from {earlier} to {later}" if has_regressed else None


def check_atomic_steps(index: HistoryIndex) -> Outcomes:
    """The clips of one batch in one shard appear at one version."""
    groups: dict[tuple[int, str], list[Row]] = defaultdict(list)
    for row in index.observations:
        if row.feature == "clip":
            groups[workload.get_clip_batch(row.number), index.row_shards[row]].append(row)
    for (batch, shard), rows in groups.items():
        if len(rows) > 1:
            observations: list[Observation] = [item for row in rows for item in index.observations[row]]
            present = min((item for item in observations if item.present), key=_get_version, default=None)
            absent = max((item for item in observations if not item.present), key=_get_version, default=None)
            if present and absent:
                is_atomic = absent.version < present.version
                yield None if is_atomic else f"batch {batch} is partly applied to shard {shard}: {present} and {absent}"


def check_equal_scores_at_equal_versions(index: HistoryIndex) -> Outcomes:
    """The "constant" request reads rows that no longer change, so only its dense version matters."""
    first_reads: dict[Hashable, ScoreRead] = {}
    for read in index.reads:
        if isinstance(read, ScoreRead):
            is_constant = read.context == "constant" and read.token_reflected
            versions = read.versions[DENSE_SHARD] if is_constant else frozenset(read.versions.items())
            first = first_reads.setdefault((read.context, tuple(read.indexes), versions), read)
            if first is not read:
                yield (
                    None
                    if first.scores_hash == read.scores_hash
                    else f"scores differ at {read.versions}: {describe_call(first)} and {describe_call(read)}"
                )


def check_version_vectors(index: HistoryIndex) -> Outcomes:
    """A response has a version for each shard that it read, and a row is in the same shard on every node."""
    for read in index.reads:
        shards = index.get_read_shards(read)
        if missing_shards := shards - read.versions.keys():
            yield f"{describe_call(read)} has no version for shards {sorted(missing_shards)}"
        elif isinstance(read, RowsRead) and any(
            index.row_shards[Row(read.feature, number)] != str(shard)
            for number, shard in zip(read.indexes, read.shards, strict=True)
        ):
            yield f"{describe_call(read)} reports other shards than an earlier response: {read.shards}"
        else:
            yield None


def check_no_rollback(index: HistoryIndex) -> Outcomes:
    timelines = create_version_timelines(index.reads, lambda read, shard: (read.node, shard))
    for read in index.reads:
        for shard, version in read.versions.items():
            if earlier := timelines[read.node, shard].get_aggregate_before(read.invoked_us):
                yield (
                    None
                    if version >= earlier[0]
                    else f"shard {shard} has version {earlier[0]} in {describe_call(earlier[1])}, "
                    f"then version {version} in {describe_call(read)}"
                )


def create_version_timelines(
    reads: list[Read], get_key: Callable[[Read, str], Hashable]
) -> dict[Hashable, Timeline[tuple[int, Read]]]:
    """Returns, per get_key(read, shard), the highest version reported so far and the first read that reported it."""
    entries: dict[Hashable, list[tuple[int, tuple[int, Read]]]] = defaultdict(list)
    for read in reads:
        for shard, version in read.versions.items():
            entries[get_key(read, shard)].append((read.completed_us, (version, read)))
    return {key: Timeline(values, lambda old, new: new if new[0] > old[0] else old) for key, values in entries.items()}


def _get_version(observation: Observation) -> int:
    return observation.version
