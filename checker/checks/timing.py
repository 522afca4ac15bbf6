"""P3, P7 and failover: durations at the client, per fault and in the steady state."""

import itertools
import math
from collections import defaultdict
from typing import NamedTuple

from checker import workload
from checker.checks.index import HistoryIndex
from checker.history import NO_RESPONSE, SECOND_US, Fault, Read, ScoreRead, Send

FAILOVER_LIMIT_S = 3.0
FRESHNESS_LIMIT_S = 5.0
SCORING_LIMIT_S = 0.05
# Operations that start this soon after a fault's end still count as affected by it.
_RECOVERY_US = 3 * SECOND_US
# A probe that starts later and finds its batch present would measure its own delay.
_MAX_PROBE_DELAY_US = SECOND_US // 4


class Duration(NamedTuple):
    node: str
    start_us: int
    end_us: int
    has_failed: bool = False

    def get_seconds(self) -> float:
        return math.inf if self.has_failed else (self.end_us - self.start_us) / SECOND_US

    def overlaps_fault(self, fault: Fault) -> bool:
        return self.end_us >= fault.start_us and self.start_us <= fault.end_us + _RECOVERY_US


class Timing(NamedTuple):
    """The figures of one fault, or of the time outside all faults. A figure without samples is NaN."""

    fault: Fault | None
    max_acknowledgement_s: float
    max_visibility_s: float
    p99_visibility_s: float
    p99_scoring_s: float
    failed_score_count: int

    def get_missed_limits(self) -> list[str]:
        limits = [("scoring", self.p99_scoring_s, SCORING_LIMIT_S)]
        if self.fault is None:
            limits.append(("visibility", self.p99_visibility_s, FRESHNESS_LIMIT_S))
        elif self.fault.is_single_failure:
            limits.append(("acknowledgement", self.max_acknowledgement_s, FAILOVER_LIMIT_S))
            limits.append(("visibility", self.max_visibility_s, FAILOVER_LIMIT_S))
        else:
            return []
        return [name for name, value_s, limit_s in limits if value_s > limit_s]


def measure_timings(index: HistoryIndex) -> list[Timing]:
    series = (_measure_acknowledgements(index), _measure_visibility(index), _measure_scoring(index))
    timings = []
    for fault in (None, *sorted(index.faults, key=lambda fault: fault.start_us)):
        acknowledgements, visibility, scoring = (_select_seconds(index, durations, fault) for durations in series)
        timings.append(
            Timing(
                fault,
                _get_quantile(acknowledgements, 1),
                _get_quantile(visibility, 1),
                _get_quantile(visibility, 0.99),
                _get_quantile(scoring, 0.99),
                scoring.count(math.inf),
            )
        )
    return timings


def _select_seconds(index: HistoryIndex, durations: list[Duration], fault: Fault | None) -> list[float]:
    """Returns the sorted durations during fault on the nodes that it does not affect, or outside all faults."""
    if fault is None:
        selected = [item for item in durations if not any(item.overlaps_fault(other) for other in index.faults)]
    else:
        selected = [item for item in durations if item.overlaps_fault(fault) and item.node not in fault.nodes]
    return sorted(duration.get_seconds() for duration in selected)


def _get_quantile(sorted_values: list[float], quantile: float) -> float:
    return sorted_values[math.ceil(quantile * len(sorted_values)) - 1] if sorted_values else math.nan


def _measure_acknowledgements(index: HistoryIndex) -> list[Duration]:
    """Measures each retried batch from its first attempt to its last, through any ingest nodes."""
    attempts: dict[int, list[Send]] = defaultdict(list)
    for send in index.sends:
        if not send.is_duplicate and not send.is_last_attempt and workload.get_expected_refusal(send.batch) is None:
            attempts[send.batch].append(send)
    return [Duration("", sends[0].invoked_us, sends[-1].completed_us) for sends in attempts.values()]


def _measure_visibility(index: HistoryIndex) -> list[Duration]:
    """Measures each probed batch from its acknowledgement to its last probe, unless the replica was unreachable."""
    probes: dict[str, list[Read]] = defaultdict(list)
    for call in index.calls:
        if isinstance(call, Read) and call.purpose == "probe":
            probes[call.node].append(call)
    durations = []
    for node, node_probes in probes.items():
        for batch, group in itertools.groupby(node_probes, lambda read: read.token_batches[-1]):
            reads = list(group)
            last_read = next((read for read in reads if read.token_reflected), reads[-1])
            acknowledged_us = index.acknowledged_us[batch]
            is_recent = reads[0].invoked_us - acknowledged_us < _MAX_PROBE_DELAY_US
            if (is_recent or not all(reads[0].present)) and all(read.status != NO_RESPONSE for read in reads):
                durations.append(Duration(node, acknowledged_us, last_read.completed_us))
    return durations


def _measure_scoring(index: HistoryIndex) -> list[Duration]:
    """Measures the requests that do not wait for a token. A refusal counts as infinite; no response is omitted."""
    return [
        Duration(call.node, call.invoked_us, call.completed_us, not call.has_succeeded())
        for call in index.calls
        if isinstance(call, ScoreRead) and call.max_wait_ms == 0 and call.status != NO_RESPONSE
    ]
