"""The list of safety checks, and their evaluation."""

from collections.abc import Callable
from typing import NamedTuple

from checker.checks import availability, deletion, disk, durability, expiry, freshness, versions
from checker.checks.index import HistoryIndex, Outcomes


class Check(NamedTuple):
    promise: str
    statement: str
    get_outcomes: Callable[[HistoryIndex], Outcomes]


class CheckResult(NamedTuple):
    check: Check
    comparison_count: int
    violations: list[str]


CHECKS = (
    Check("P1", "An acknowledged batch is saved", durability.check_acknowledged_batches_saved),
    Check("P1", "Any other batch is saved whole or not at all", durability.check_unacknowledged_batches_whole),
    Check("P2", "Reads and refused batches allocate no row", durability.check_rows_have_events),
    Check("P2", "Event counts are within their bounds", durability.check_event_count_bounds),
    Check("P2", "Final event counts are exact", durability.check_final_event_counts),
    Check("P2", "Only an event changes a row", durability.check_values_change_only_by_events),
    Check("P4", "Equal versions have equal rows", versions.check_equal_rows_at_equal_versions),
    Check("P4", "Steps apply in order", versions.check_steps_in_order),
    Check("P4", "Steps apply atomically", versions.check_atomic_steps),
    Check("P4", "Equal versions give equal scores", versions.check_equal_scores_at_equal_versions),
    Check("P5", "Responses have complete version vectors", versions.check_version_vectors),
    Check("P5", "No replica or trainer rolls back", versions.check_no_rollback),
    Check("P6", "Old results are flagged as stale", freshness.check_stale_flags),
    Check("P6", "A lagging copy is not used", freshness.check_lagging_copies_unused),
    Check("P6", "A trainer flags old rows as stale", freshness.check_trainer_stale_flags),
    Check("P6", "A trainer uses no lagging copy", freshness.check_lagging_trainer_copies_unused),
    Check("P6", "age_ms is an upper bound", freshness.check_reported_ages),
    Check("P6", "A training outage leaves the feed up", availability.check_serving_during_training_outages),
    Check("Tokens", "A reflected token's batches are visible", freshness.check_batch_tokens),
    Check("Tokens", "A barrier covers earlier acknowledgements", freshness.check_barriers),
    Check("P8", "Absent rows have one default value", expiry.check_default_values),
    Check("P8", "No row expires early", expiry.check_no_early_expiry),
    Check("P8", "A returning ID starts without its old events", expiry.check_expired_events_forgotten),
    Check("F3", "Idle rows expire on every node", expiry.check_idle_rows_expire),
    Check("Deletion", "A deleted row is absent", deletion.check_deleted_rows_absent),
    Check("Deletion", "A deleted row never returns", deletion.check_deleted_rows_never_return),
    Check("Errors", "Refusals are explicit and documented", availability.check_explicit_refusals),
    Check("F2", "Every node recovers after the faults", availability.check_recovery),
)
DISK_CHECKS = (
    Check("Disk", "Most rows were dormant", disk.check_most_rows_dormant),
    Check("Disk", "Recorded rows were read from each disk", disk.check_rows_read_from_disk),
    Check("Disk", "Recorded rows were promoted", disk.check_rows_promoted),
)


def run_checks(index: HistoryIndex) -> list[CheckResult]:
    results = []
    for check in CHECKS + (DISK_CHECKS if index.header.has_dormant_rows else ()):
        outcomes = list(check.get_outcomes(index))
        results.append(CheckResult(check, len(outcomes), [outcome for outcome in outcomes if outcome]))
    return results
