"""Durations are attributed to faults, and fail a history only on request."""

import contextlib
import io
import math
import unittest

from checker.checks.index import HistoryIndex
from checker.checks.timing import Timing, measure_timings
from checker.history import NO_RESPONSE, SECOND_US, Fault, RowsRead
from checker.report import Criteria, report_history
from checker.tests.reference_history import UNACKNOWLEDGED_BATCH, ReferenceHistory


class TimingTest(unittest.TestCase):
    def setUp(self) -> None:
        self.history = ReferenceHistory()
        self.history.records.append(
            Fault(
                description="kill",
                start_us=4 * SECOND_US,
                end_us=5 * SECOND_US,
                nodes=["replica-1"],
                is_single_failure=True,
            )
        )

    def get_fault_timing(self) -> Timing:
        return measure_timings(HistoryIndex(self.history.records))[1]

    def add_slow_probes(self, node: str) -> RowsRead:
        """Adds probes that find batch 5 visible 4 s after its acknowledgement, and returns the first."""
        probes = [self.history.add_rows_read(node, "clip", [30], *sample) for sample in ((5, 5.1), (9, 9))]
        for probe in probes:
            probe.purpose, probe.token_batches, probe.token_reflected = "probe", [5], probe.present[0]
        return probes[0]

    def test_measures_acknowledgement_from_first_attempt(self) -> None:
        self.history.add_send(UNACKNOWLEDGED_BATCH, time_s=7.5, status=200)
        self.assertAlmostEqual(self.get_fault_timing().max_acknowledgement_s, 3.51)
        self.assertEqual(self.get_fault_timing().get_missed_limits(), ["acknowledgement"])

    def test_measures_visibility_from_first_acknowledgement(self) -> None:
        self.add_slow_probes("replica-2")
        self.history.add_send(5, time_s=6, status=200).is_duplicate = True
        self.assertAlmostEqual(self.get_fault_timing().max_visibility_s, 4)
        self.assertEqual(self.get_fault_timing().get_missed_limits(), ["visibility"])

    def test_measures_late_probe_that_finds_batch_invisible(self) -> None:
        self.add_slow_probes("replica-2").invoked_us += SECOND_US // 2
        self.assertAlmostEqual(self.get_fault_timing().max_visibility_s, 4)

    def test_omits_faulted_and_unreachable_replicas(self) -> None:
        self.add_slow_probes("replica-1")
        self.add_slow_probes("replica-2").status = NO_RESPONSE
        self.assertTrue(math.isnan(self.get_fault_timing().max_visibility_s))

    def test_counts_refused_score_as_infinite(self) -> None:
        self.history.add_score_read("replica-2", 5, 4.6).status = 429
        self.assertEqual(self.get_fault_timing().p99_scoring_s, math.inf)

    def test_missed_visibility_limit_fails_only_when_enforced(self) -> None:
        self.add_slow_probes("replica-2")
        # An enforced limit also fails without a sample outside the fault.
        probe = self.history.add_rows_read("replica-2", "clip", [0], 1, 0.1)
        probe.purpose, probe.token_batches = "probe", [0]
        with contextlib.redirect_stdout(io.StringIO()):
            self.assertTrue(report_history(self.history.records, Criteria()))
            self.assertFalse(report_history(self.history.records, Criteria(["visibility"])))
            self.assertTrue(report_history(self.history.records, Criteria(["visibility"], failover_limit_s=4.1)))

    def test_missed_acknowledgement_limit_fails_only_when_enforced(self) -> None:
        self.history.add_send(UNACKNOWLEDGED_BATCH, time_s=7.5, status=200)
        with contextlib.redirect_stdout(io.StringIO()):
            self.assertTrue(report_history(self.history.records, Criteria()))
            self.assertFalse(report_history(self.history.records, Criteria(["acknowledgement"])))
            self.assertTrue(report_history(self.history.records, Criteria(["acknowledgement"], failover_limit_s=4)))
