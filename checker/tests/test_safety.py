"""Each safety check passes a correct history, and fails an altered one."""

import contextlib
import io
import unittest
from collections.abc import Callable

from checker import workload
from checker.checks import availability, deletion, disk, durability, expiry, freshness, versions
from checker.checks.index import HistoryIndex, Outcomes
from checker.checks.safety import run_checks
from checker.history import SECOND_US, DiskSample, Fault, RowsRead
from checker.report import Criteria, report_history
from checker.tests.reference_history import FINAL_VERSION, MAX_LAG_S, TTL_S, UNACKNOWLEDGED_BATCH, ReferenceHistory

FIRST_OWN_CATEGORY = workload.get_category_indexes(0)[2]


class SafetyTest(unittest.TestCase):
    def setUp(self) -> None:
        self.history = ReferenceHistory()
        self.deletion_reads = self.history.add_deletion()
        self.history.records.append(
            Fault(description="pause-trainer", start_us=0, end_us=4 * SECOND_US, nodes=["trainer-0"])
        )

    def assert_violates(self, check: Callable[[HistoryIndex], Outcomes], expected_evidence: str) -> None:
        self.assertRegex("\n".join(filter(None, check(HistoryIndex(self.history.records)))), expected_evidence)

    def assert_passes(self) -> None:
        results = run_checks(HistoryIndex(self.history.records))
        self.assertEqual([violation for result in results for violation in result.violations], [])

    def add_delayed_read(self, delay_s: float, node: str = "replica-2") -> RowsRead:
        """Adds a new node's read of batch 2 at the last version without it, delay_s after the batch was sent."""
        return self.history.add_rows_read(node, "clip", workload.get_clip_indexes([2]), 2, 2 + delay_s)

    def test_correct_history_passes_and_exercises_every_check(self) -> None:
        self.assert_passes()
        for result in run_checks(HistoryIndex(self.history.records)):
            self.assertGreater(result.comparison_count, 0, result.check.statement)

    def test_detects_lost_batch(self) -> None:
        self.history.get_final_read("replica-1", "clip").present[0] = False
        self.assert_violates(durability.check_acknowledged_batches_saved, "batch 0 was acknowledged")

    def test_detects_partly_saved_batch(self) -> None:
        clip = workload.get_clip_indexes([UNACKNOWLEDGED_BATCH])[0]
        self.history.get_final_read("trainer-0", "clip").present[clip] = False
        self.assert_violates(durability.check_unacknowledged_batches_whole, "batch 4 is partly saved")

    def test_detects_saved_invalid_batch(self) -> None:
        self.history.add_send(49, time_s=1, status=400)
        self.history.add_rows_read("replica-2", "clip", workload.get_clip_indexes([49]), 3, 2.6).present[0] = True
        self.assert_violates(durability.check_rows_have_events, r"clip\[294\] has no valid event")

    def test_detects_event_trained_twice(self) -> None:
        self.history.add_rows_read("trainer-1", "clip", [0], 3, 2.6).event_counts[0] = 2
        self.assert_violates(durability.check_event_count_bounds, "must have 1 to 1 events")

    def test_detects_event_missing_after_barrier(self) -> None:
        self.history.add_rows_read("trainer-1", "author", [0], 2, 2.6).barrier_us = round(2.5 * SECOND_US)
        self.assert_violates(durability.check_event_count_bounds, r"author\[0\] must have")

    def test_detects_inexact_final_count_within_bounds(self) -> None:
        self.history.get_final_read("trainer-0", "author").event_counts[0] -= 1
        self.assertFalse(any(durability.check_event_count_bounds(HistoryIndex(self.history.records))))
        self.assert_violates(durability.check_final_event_counts, r"author\[0\] must have")

    def test_detects_step_applied_twice_on_replica(self) -> None:
        self.history.get_final_read("replica-0", "clip").values[0] = "other"
        self.assert_violates(durability.check_values_change_only_by_events, "changed without an event")

    def test_detects_diverged_replica(self) -> None:
        self.history.add_rows_read("replica-2", "author", [0], 3, 2.6).values[0] = "other"
        self.assert_violates(versions.check_equal_rows_at_equal_versions, "differs at one version")

    def test_detects_event_count_decreasing_with_version(self) -> None:
        self.history.get_final_read("trainer-0", "user").event_counts[0] -= 1
        self.assert_violates(versions.check_steps_in_order, "regressed")

    def test_detects_partly_applied_step(self) -> None:
        self.add_delayed_read(0.1).present[0] = True
        self.assert_violates(versions.check_atomic_steps, "batch 2 is partly applied to shard 0")

    def test_detects_unequal_scores(self) -> None:
        self.history.add_score_read("replica-2", 3, 2.6).scores_hash = "other"
        self.assert_violates(versions.check_equal_scores_at_equal_versions, "scores differ")

    def test_compares_constant_scores_by_dense_version_only(self) -> None:
        self.history.add_score_read("replica-2", 3, 2.6, "constant").versions["0"] = 2
        self.history.add_score_read("replica-3", 3, 2.6, "constant").scores_hash = "other"
        self.assert_violates(versions.check_equal_scores_at_equal_versions, "scores differ")

    def test_detects_missing_version(self) -> None:
        del self.history.add_score_read("replica-2", 3, 2.6).versions["1"]
        self.assert_violates(versions.check_version_vectors, r"no version for shards \['1'\]")

    def test_detects_rollback(self) -> None:
        self.history.add_rows_read("replica-0", "user", [0], 2, 2.6)
        self.assert_violates(versions.check_no_rollback, "has version 3 .* then version 2")

    def test_detects_trainer_rollback(self) -> None:
        self.history.add_rows_read("trainer-0", "user", [0], 2, 2.6)
        self.assert_violates(versions.check_no_rollback, "has version 3 .* then version 2")

    def test_accepts_lower_version_in_concurrent_request(self) -> None:
        self.history.add_rows_read("replica-0", "user", [0], 2, 2.505)
        self.assert_passes()

    def test_accepts_old_result_within_max_lag(self) -> None:
        self.add_delayed_read(MAX_LAG_S - 0.1)
        self.assert_passes()

    def test_detects_unflagged_old_result(self) -> None:
        self.add_delayed_read(MAX_LAG_S + 0.1)
        self.assert_violates(freshness.check_stale_flags, "lacks batch 2")

    def test_detects_lagging_copy_unless_stale_results_are_allowed(self) -> None:
        read = self.add_delayed_read(MAX_LAG_S + 1)
        read.stale = True
        self.assert_violates(freshness.check_lagging_copies_unused, "more than 2 s after version 3")
        read.allow_stale = True
        self.assert_passes()

    def test_accepts_old_trainer_rows_within_max_lag(self) -> None:
        self.add_delayed_read(MAX_LAG_S - 0.1, "trainer-1")
        self.assert_passes()

    def test_detects_old_trainer_rows_unless_flagged_and_allowed(self) -> None:
        read = self.add_delayed_read(MAX_LAG_S + 1, "trainer-1")
        self.assert_violates(freshness.check_trainer_stale_flags, "trainer-1 .* lacks batch 2")
        read.stale = True
        self.assert_violates(freshness.check_lagging_trainer_copies_unused, "more than 2 s after version 3")
        read.allow_stale = True
        self.assert_passes()

    def test_detects_uncommitted_trainer_row_at_version_that_no_replica_reports(self) -> None:
        self.history.add_send(20, time_s=FINAL_VERSION, status=200)
        clips = workload.get_clip_indexes([20])[:1]
        uncommitted = self.history.add_rows_read("trainer-1", "clip", clips, FINAL_VERSION, FINAL_VERSION + 1)
        uncommitted.present, uncommitted.values, uncommitted.event_counts = [True], ["uncommitted"], [1]
        uncommitted.versions["0"] += 1
        committed = self.history.add_rows_read("replica-2", "clip", clips, FINAL_VERSION, FINAL_VERSION + 2)
        committed.versions["0"] += 2
        self.assert_violates(versions.check_steps_in_order, "regressed from .*uncommitted")
        committed.present, committed.values = [True], ["recomputed"]
        self.assert_violates(durability.check_values_change_only_by_events, "uncommitted .*recomputed")

    def test_detects_understated_age(self) -> None:
        read = self.history.add_score_read("replica-2", 2, 2.6)
        self.assert_violates(freshness.check_reported_ages, "lacks batch 2")
        read.age_ms = 600
        self.assert_passes()

    def test_detects_falsely_reflected_previous_token(self) -> None:
        read = self.add_delayed_read(0.1)
        read.token_batches = [2, 1]
        self.assert_violates(freshness.check_batch_tokens, "lacks batch 2")
        read.token_reflected = False
        self.assert_passes()

    def test_detects_barrier_that_omits_acknowledged_batch(self) -> None:
        read = self.add_delayed_read(0.1)
        read.barrier_us = round(2.02 * SECOND_US)
        self.assert_violates(freshness.check_barriers, "lacks batch 2")
        read.barrier_us = round(2.005 * SECOND_US)
        self.assert_passes()

    def test_detects_expired_row_that_keeps_its_value(self) -> None:
        self.history.get_final_read("replica-0", "category").values[-1] = "other"
        self.assert_violates(expiry.check_default_values, "is absent as")

    def test_detects_early_expiry(self) -> None:
        self.history.add_rows_read("replica-2", "category", [FIRST_OWN_CATEGORY], 3, 2.6).present[0] = False
        self.assert_violates(expiry.check_no_early_expiry, "has an event sent at 0.000 s, but is absent")

    def test_detects_expired_row_returning_without_event(self) -> None:
        version = TTL_S + 4
        self.history.add_rows_read("replica-2", "category", [FIRST_OWN_CATEGORY], version, version).present[0] = True
        self.assert_violates(expiry.check_expired_events_forgotten, "at most 0 events since it expired")

    def test_detects_row_that_never_expires(self) -> None:
        self.history.get_final_read("replica-1", "category").present[0] = True
        self.assert_violates(expiry.check_idle_rows_expire, "did not expire")

    def test_detects_undocumented_status(self) -> None:
        self.history.add_send(3, time_s=FINAL_VERSION, status=500)
        self.assert_violates(availability.check_explicit_refusals, "has status 500")

    def test_detects_acknowledged_unauthorized_batch(self) -> None:
        self.history.add_send(99, time_s=1, status=200)
        self.assert_violates(availability.check_explicit_refusals, "has status 200")

    def test_requires_comparisons_only_on_request(self) -> None:
        probe = self.history.add_rows_read("replica-2", "clip", workload.get_clip_indexes([9]), 10, 9.1)
        probe.purpose, probe.token_batches = "probe", [9]
        with contextlib.redirect_stdout(io.StringIO()):
            self.assertTrue(report_history(self.history.records, Criteria(require_coverage=True)))
            records_without_fault = self.history.records[:-1]
            self.assertTrue(report_history(records_without_fault, Criteria()))
            self.assertFalse(report_history(records_without_fault, Criteria(require_coverage=True)))

    def test_time_limit_without_samples_fails_coverage_and_enforcement(self) -> None:
        with contextlib.redirect_stdout(io.StringIO()):
            self.assertTrue(report_history(self.history.records, Criteria(["scoring"])))
            self.assertFalse(report_history(self.history.records, Criteria(["visibility"])))
            self.assertFalse(report_history(self.history.records, Criteria(require_coverage=True)))

    def test_detects_deleted_row_in_read_that_reflects_deletion(self) -> None:
        self.deletion_reads[0].present[0] = True
        self.assert_violates(deletion.check_deleted_rows_absent, "was deleted, but is present")

    def test_detects_return_of_deleted_row(self) -> None:
        self.deletion_reads[1].present[0] = True
        self.assert_violates(deletion.check_deleted_rows_never_return, "but returned")

    def test_deletion_explains_no_earlier_absence(self) -> None:
        indexes = self.deletion_reads[0].indexes
        read = self.history.add_rows_read("replica-2", "user", indexes, FINAL_VERSION, FINAL_VERSION - 0.1)
        read.present[0] = False
        self.assert_violates(versions.check_steps_in_order, "regressed")

    def test_requires_use_of_disks(self) -> None:
        sample = DiskSample(node="trainer-0", row_count=100, dormant_row_count=85, read_count=1, promoted_count=1)
        HistoryIndex(self.history.records).header.has_dormant_rows = True
        self.assertRaises(AssertionError, self.assert_passes)
        self.history.records.append(sample)
        self.assert_passes()
        sample.dormant_row_count, sample.read_count, sample.promoted_count = 84, 0, 0
        self.assert_violates(disk.check_most_rows_dormant, "84.0% of trainer-0's rows")
        self.assert_violates(disk.check_rows_read_from_disk, "trainer-0 read no recorded row")
        self.assert_violates(disk.check_rows_promoted, "no recorded row was promoted")

    def test_detects_refusal_despite_allow_stale(self) -> None:
        read = self.add_delayed_read(1)
        read.allow_stale, read.status, read.error = True, 503, "STALE: shard 0"
        self.assert_violates(availability.check_explicit_refusals, "set allow_stale")

    def test_detects_stale_refusal_only_during_training_outage(self) -> None:
        read = self.add_delayed_read(3)
        read.status, read.error = 503, "STALE: shard 0"
        self.assert_passes()
        read.invoked_us = MAX_LAG_S * SECOND_US
        self.assert_passes()
        read.invoked_us = 4 * SECOND_US
        self.assert_violates(availability.check_serving_during_training_outages, "STALE during pause-trainer")

    def test_detects_node_that_never_recovers(self) -> None:
        self.history.footer.failures.append("replica-2: the final read did not succeed")
        self.assert_violates(availability.check_recovery, "replica-2")

    def test_detects_interrupted_recording(self) -> None:
        self.history.records.remove(self.history.footer)
        self.assert_violates(availability.check_recovery, "no footer")
