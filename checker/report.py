"""The text report of a checked history."""

import itertools
import math
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass
from datetime import UTC, datetime

from checker.checks.disk import summarize_disk_usage
from checker.checks.index import HistoryIndex
from checker.checks.safety import CheckResult, run_checks
from checker.checks.timing import FAILOVER_LIMIT_S, Timing, measure_timings
from checker.history import SECOND_US, Read, Record, RowsRead

_MAX_EVIDENCE_COUNT = 5


@dataclass(frozen=True)
class Criteria:
    """What fails a history besides a safety violation. enforced_limits has some of timing.LIMIT_NAMES."""

    enforced_limits: Collection[str] = ()
    require_coverage: bool = False
    failover_limit_s: float = FAILOVER_LIMIT_S


def report_history(records: list[Record], criteria: Criteria) -> bool:
    """Checks records, prints the report, and returns whether the history passed."""
    index = HistoryIndex(records)
    results = run_checks(index)
    timings = measure_timings(index)
    violation_count = sum(len(result.violations) for result in results)
    missed_limits = [name for timing in timings for name in timing.get_missed_limits(criteria.failover_limit_s)]
    enforced_count = sum(name in criteria.enforced_limits for name in missed_limits)
    unmeasured_limits = [name for timing in timings for name in timing.get_unmeasured_limits()]
    unused_count = sum(result.comparison_count == 0 for result in results)
    has_passed = not (
        violation_count
        or enforced_count
        or any(name in criteria.enforced_limits for name in unmeasured_limits)
        or (criteria.require_coverage and (unused_count or unmeasured_limits))
    )
    verdict = (
        f"{'PASSED' if has_passed else 'FAILED'}: {violation_count} safety violations, "
        f"{unused_count} checks without a comparison and {len(unmeasured_limits)} time limits without samples"
        f"{'' if criteria.require_coverage else ' (coverage not required)'}, "
        f"{len(missed_limits)} missed time limits ({enforced_count} enforced)"
    )
    sections = [_format_summary(index), _format_results(results), _format_timings(timings, criteria.failover_limit_s)]
    if index.disk_samples:
        sections.append(_format_disk_samples(index))
    if any(timing.slowdowns for timing in timings):
        sections.append(_format_slowdowns(timings))
    sections += [_format_evidence(result) for result in results if result.violations]
    print(*sections, verdict, sep="\n\n")
    return has_passed


def _format_summary(index: HistoryIndex) -> str:
    header = index.header
    start = datetime.fromtimestamp(header.start_unix_s, UTC).isoformat(timespec="milliseconds")
    outcomes = Counter(call.error.partition(":")[0] or str(call.status) for call in index.calls)
    stale_count = sum(isinstance(call, Read) and call.stale for call in index.calls)
    times_us = [call.completed_us for call in index.calls if isinstance(call, RowsRead) and call.purpose == "sample"]
    gap_us, gap_end_us = max(((end - start, end) for start, end in itertools.pairwise(times_us)), default=(0, 0))
    return (
        f"Times are seconds since {start}. The ID of feature[i] is {header.id_base} + i.\n"
        f"Batches: {len(index.first_sent_us)} sent, {len(index.acknowledged_us)} acknowledged, "
        f"{len(index.sends) - len(index.first_sent_us)} retries and duplicates\n"
        f"Calls: {', '.join(f'{count} {outcome}' for outcome, count in outcomes.most_common())}; "
        f"{stale_count} flagged as stale\n"
        f"Longest time without a read: {gap_us / SECOND_US:.1f} s, until {gap_end_us / SECOND_US:.1f} s\n"
        f"Final read: {', '.join(index.footer.final_nodes if index.footer else [])}"
    )


def _format_results(results: list[CheckResult]) -> str:
    rows = [
        [result.check.promise, result.check.statement, str(result.comparison_count), str(len(result.violations))]
        for result in results
    ]
    return _format_table(["Promise", "Check", "Comparisons", "Violations"], rows)


def _format_timings(timings: list[Timing], failover_limit_s: float) -> str:
    rows = [
        [
            f"{timing.fault.start_us / SECOND_US:.1f}-{timing.fault.end_us / SECOND_US:.1f}" if timing.fault else "",
            timing.fault.description if timing.fault else "Outside faults",
            *(
                _format_milliseconds(value_s)
                for value_s in (
                    timing.max_acknowledgement_s,
                    timing.max_visibility_s,
                    timing.p99_visibility_s,
                    timing.p99_scoring_s,
                )
            ),
            str(timing.failed_score_count),
            ", ".join(
                timing.get_missed_limits(failover_limit_s)
                + [f"{name} (no samples)" for name in timing.get_unmeasured_limits()]
            ),
        ]
        for timing in timings
    ]
    titles = ["Time, s", "Fault", "Ack max, ms", "Visible max, ms", "Visible p99, ms", "Score p99, ms"]
    return _format_table([*titles, "Failed scores", "Missed limits"], rows)


def _format_slowdowns(timings: list[Timing]) -> str:
    rows = [
        [timing.fault.description, name, _format_milliseconds(normal_p99_s), _format_milliseconds(p99_s)]
        for timing in timings
        if timing.fault
        for name, normal_p99_s, p99_s in timing.slowdowns
    ]
    return _format_table(["Slow node", "Latency", "Normal p99, ms", f"p99 after {FAILOVER_LIMIT_S:g} s, ms"], rows)


def _format_disk_samples(index: HistoryIndex) -> str:
    rows = [
        [node, f"{usage.dormant_share:.1%}", str(usage.read_count), str(usage.promoted_count)]
        for node, usage in summarize_disk_usage(index).items()
    ]
    return _format_table(["Node", "Dormant rows, median", "Disk reads of recorded rows", "Promotions"], rows)


def _format_milliseconds(value_s: float) -> str:
    return "-" if math.isnan(value_s) else f"{value_s * 1000:.0f}"


def _format_evidence(result: CheckResult) -> str:
    title = f"Violations of {result.check.promise}, {result.check.statement}:"
    return "\n  ".join([title, *result.violations[:_MAX_EVIDENCE_COUNT]])


def _format_table(titles: list[str], rows: list[list[str]]) -> str:
    widths = [max(map(len, column)) for column in zip(titles, *rows, strict=True)]
    lines = [titles, ["-" * width for width in widths], *rows]
    return "\n".join("| " + " | ".join(map(str.ljust, line, widths)) + " |" for line in lines)
