"""A run with dormant rows has exercised the disks with the rows that the other checks compare."""

import statistics
from collections import defaultdict
from typing import NamedTuple

from checker.checks.index import HistoryIndex, Outcomes
from checker.history import DiskSample

MIN_DORMANT_SHARE = 0.85


class DiskUsage(NamedTuple):
    dormant_share: float
    read_count: int
    promoted_count: int


def summarize_disk_usage(index: HistoryIndex) -> dict[str, DiskUsage]:
    """Returns each node's median share and total counts."""
    node_samples: dict[str, list[DiskSample]] = defaultdict(list)
    for sample in index.disk_samples:
        node_samples[sample.node].append(sample)
    return {
        node: DiskUsage(
            statistics.median(sample.dormant_row_count / sample.row_count for sample in samples),
            sum(sample.read_count for sample in samples),
            sum(sample.promoted_count for sample in samples),
        )
        for node, samples in sorted(node_samples.items())
    }


def check_most_rows_dormant(index: HistoryIndex) -> Outcomes:
    for node, (share, _, _) in summarize_disk_usage(index).items():
        is_valid = share >= MIN_DORMANT_SHARE
        yield None if is_valid else f"{share:.1%} of {node}'s rows were dormant, expected {MIN_DORMANT_SHARE:.0%}"


def check_rows_read_from_disk(index: HistoryIndex) -> Outcomes:
    for node, usage in summarize_disk_usage(index).items():
        yield None if usage.read_count else f"{node} read no recorded row from its disk"


def check_rows_promoted(index: HistoryIndex) -> Outcomes:
    yield None if any(sample.promoted_count for sample in index.disk_samples) else "no recorded row was promoted"
