"""P3, P7, failover and slow nodes: time limits per fault and in the steady state."""

import math
from collections import defaultdict
from typing import NamedTuple

from checker.checks.durations import Duration, measure_acknowledgements, measure_scoring, measure_visibility
from checker.checks.index import HistoryIndex
from checker.history import SECOND_US, Fault

LIMIT_NAMES = ("acknowledgement", "visibility", "scoring", "acknowledgement ratio", "visibility ratio")
FAILOVER_LIMIT_S = 3.0
FRESHNESS_LIMIT_S = 5.0
SCORING_LIMIT_S = 0.05
MAX_SLOWDOWN_FACTOR = 2
# Operations that start this soon after a fault's end still count as affected by it.
_RECOVERY_US = 3 * SECOND_US
# The compilation of a new cluster's code would raise the normal latencies, and with them a slowdown's limits.
_WARM_UP_US = 10 * SECOND_US
_SCORING_WINDOW_US = 10 * SECOND_US
_SAMPLE_INTERVAL_US = SECOND_US // 10
_MIN_SAMPLE_COUNT = 100


class Slowdown(NamedTuple):
    """A latency's p99 outside faults, and from FAILOVER_LIMIT_S after a slowdown's start to its end."""

    name: str
    normal_p99_s: float
    p99_s: float


class Timing(NamedTuple):
    """The figures of one fault, or of the time outside all faults. A figure without enough samples is NaN."""

    fault: Fault | None
    max_acknowledgement_s: float
    max_visibility_s: float
    p99_visibility_s: float
    p99_scoring_s: float
    failed_score_count: int
    slowdowns: list[Slowdown]

    def get_missed_limits(self, failover_limit_s: float = FAILOVER_LIMIT_S) -> list[str]:
        return [name for name, value_s, limit_s in self._get_limits(failover_limit_s) if value_s > limit_s]

    def get_unmeasured_limits(self) -> list[str]:
        return [name for name, *figures_s in self._get_limits(FAILOVER_LIMIT_S) if any(map(math.isnan, figures_s))]

    def _get_limits(self, failover_limit_s: float) -> list[tuple[str, float, float]]:
        """Returns the name, the measured value and the limit of each time limit that applies."""
        limits = [("scoring", self.p99_scoring_s, SCORING_LIMIT_S)]
        if self.fault is None or self.fault.is_slowdown:
            limits.append(("visibility", self.p99_visibility_s, FRESHNESS_LIMIT_S))
        elif self.fault.is_single_failure:
            limits.append(("acknowledgement", self.max_acknowledgement_s, failover_limit_s))
            limits.append(("visibility", self.max_visibility_s, failover_limit_s))
        elif not self.fault.is_overload:
            return []
        for slowdown in self.slowdowns:
            limits.append((f"{slowdown.name} ratio", slowdown.p99_s, MAX_SLOWDOWN_FACTOR * slowdown.normal_p99_s))
        return limits


def measure_timings(index: HistoryIndex) -> list[Timing]:
    series = (measure_acknowledgements(index), measure_visibility(index), measure_scoring(index))
    normal = [
        [item for item in durations if not any(_overlaps_fault(item, fault) for fault in index.faults)]
        for durations in series
    ]
    timings = [_summarize_durations(None, normal, [])]
    for fault in sorted(index.faults, key=lambda fault: fault.start_us):
        affected = [[item for item in durations if _overlaps_fault(item, fault)] for durations in series]
        healthy = [[item for item in durations if item.node not in fault.nodes] for durations in affected]
        if fault.is_slowdown:
            slowdowns = [
                Slowdown(name, _get_normal_p99(normal[series_index]), _get_slowed_p99(healthy[series_index], fault))
                for series_index, name in enumerate(("acknowledgement", "visibility"))
            ]
            timings.append(_summarize_durations(fault, healthy, slowdowns))
        else:
            # The failover limit includes the batches whose first attempt went to the failed node.
            timings.append(_summarize_durations(fault, [affected[0], *healthy[1:]], []))
    return timings


def _overlaps_fault(duration: Duration, fault: Fault) -> bool:
    return duration.end_us >= fault.start_us and duration.start_us <= fault.end_us + _RECOVERY_US


def _summarize_durations(fault: Fault | None, series: list[list[Duration]], slowdowns: list[Slowdown]) -> Timing:
    acknowledgements, visibility, scoring = series
    return Timing(
        fault,
        _get_quantile(acknowledgements, 1),
        _get_quantile(visibility, 1),
        _get_quantile(_add_omitted_samples(visibility), 0.99),
        _get_worst_window_p99(scoring) if fault and fault.is_slowdown else _get_quantile(scoring, 0.99),
        sum(duration.has_failed for duration in scoring),
        slowdowns,
    )


def _add_omitted_samples(durations: list[Duration]) -> list[Duration]:
    """Corrects coordinated omission: adds the operations that a client would have started while it was waiting."""
    return [
        duration._replace(start_us=start_us)
        for duration in durations
        for start_us in range(duration.start_us, duration.end_us + 1, _SAMPLE_INTERVAL_US)
    ]


def _get_slowed_p99(durations: list[Duration], fault: Fault) -> float:
    start_us = fault.start_us + FAILOVER_LIMIT_S * SECOND_US
    samples = [item for item in _add_omitted_samples(durations) if start_us <= item.start_us <= fault.end_us]
    return _get_quantile(samples, 0.99)


def _get_normal_p99(durations: list[Duration]) -> float:
    samples = [item for item in _add_omitted_samples(durations) if item.start_us >= _WARM_UP_US]
    return _get_quantile(samples, 0.99) if len(samples) >= _MIN_SAMPLE_COUNT else math.nan


def _get_worst_window_p99(durations: list[Duration]) -> float:
    """The last window includes the remainder, which alone could have too few samples for a p99."""
    if not durations:
        return math.nan
    start_us = min(duration.start_us for duration in durations)
    last_window = max(0, (max(duration.start_us for duration in durations) - start_us) // _SCORING_WINDOW_US - 1)
    windows: dict[int, list[Duration]] = defaultdict(list)
    for duration in durations:
        windows[min((duration.start_us - start_us) // _SCORING_WINDOW_US, last_window)].append(duration)
    return max(_get_quantile(window, 0.99) for window in windows.values())


def _get_quantile(durations: list[Duration], quantile: float) -> float:
    values_s = sorted(duration.get_seconds() for duration in durations)
    return values_s[math.ceil(quantile * len(values_s)) - 1] if values_s else math.nan
