"""The time limits of a slow node and of an overload."""

import math
import unittest

from checker.checks.index import HistoryIndex
from checker.checks.timing import Timing, measure_timings
from checker.history import NO_RESPONSE, SECOND_US, Fault
from checker.tests.reference_history import ReferenceHistory

START_S = 100
END_S = 130


class SlowdownTest(unittest.TestCase):
    """Acknowledgements and visibility normally take 10 ms."""

    def setUp(self) -> None:
        self.history = ReferenceHistory()
        self.fault = Fault(
            description="slow",
            start_us=START_S * SECOND_US,
            end_us=END_S * SECOND_US,
            nodes=["ingest-1", "replica-1"],
            is_slowdown=True,
        )
        self.history.records.append(self.fault)
        self.batch = 0
        for sample in range(200):
            self.add_batch(50 + sample / 10)

    def add_batch(
        self, time_s: float, acknowledgement_s: float = 0.01, visibility_s: float = 0.01, node_index: int = 0
    ) -> None:
        self.batch += 100
        send = self.history.add_send(self.batch, time_s, status=200)
        send.node = f"ingest-{node_index}"
        send.completed_us = send.invoked_us + round(acknowledgement_s * SECOND_US)
        probe = self.history.add_rows_read(f"replica-{node_index}", "clip", [0], 1, time_s + acknowledgement_s)
        probe.purpose, probe.token_batches = "probe", [self.batch]
        probe.completed_us = send.completed_us + round(visibility_s * SECOND_US)

    def get_timing(self) -> Timing:
        return measure_timings(HistoryIndex(self.history.records))[1]

    def assert_missed_limits(self, *expected_limits: str) -> None:
        self.assertEqual(self.get_timing().get_missed_limits(), list(expected_limits))

    def test_allows_at_most_twice_the_normal_latencies(self) -> None:
        self.add_batch(START_S + 4, acknowledgement_s=0.02, visibility_s=0.02)
        self.assert_missed_limits()
        self.add_batch(START_S + 5, acknowledgement_s=0.021)
        self.assert_missed_limits("acknowledgement ratio")
        self.add_batch(START_S + 6, visibility_s=0.021)
        self.assert_missed_limits("acknowledgement ratio", "visibility ratio")

    def test_allows_stall_only_during_first_three_seconds(self) -> None:
        self.add_batch(START_S, visibility_s=2.9)
        self.assert_missed_limits()
        self.add_batch(START_S, visibility_s=3.2)
        self.assert_missed_limits("visibility ratio")

    def test_counts_one_stalled_probe_by_its_duration(self) -> None:
        for sample in range(200):
            self.add_batch(START_S + 8 + sample / 10)
        self.add_batch(START_S, visibility_s=7)
        self.assert_missed_limits("visibility", "visibility ratio")

    def test_omits_calls_to_slow_nodes(self) -> None:
        self.add_batch(START_S + 4, acknowledgement_s=1, visibility_s=7, node_index=1)
        self.history.add_score_read("replica-1", 1, START_S + 4).status = 429
        self.assert_missed_limits()

    def test_applies_scoring_limit_to_each_window(self) -> None:
        reads = [self.history.add_score_read("replica-0", 1, START_S + sample / 10) for sample in range(301)]
        for read in reads[150:152]:
            read.completed_us += SECOND_US // 10
        self.assert_missed_limits("scoring")

    def test_counts_timeout_only_on_replica_of_final_read(self) -> None:
        read = self.history.add_score_read("replica-2", 1, START_S + 4)
        read.status, read.error = NO_RESPONSE, "TimeoutError"
        self.assert_missed_limits()
        read.node = "replica-0"
        self.assert_missed_limits("scoring")

    def test_has_no_normal_latency_without_enough_samples(self) -> None:
        self.fault.start_us = 55 * SECOND_US
        self.assertEqual([math.isnan(item.normal_p99_s) for item in self.get_timing().slowdowns], [True, True])
        self.assertEqual(self.get_timing().get_unmeasured_limits()[-2:], ["acknowledgement ratio", "visibility ratio"])

    def test_limits_only_scoring_during_overload(self) -> None:
        self.fault.is_slowdown, self.fault.is_overload = False, True
        self.add_batch(START_S + 4, acknowledgement_s=7, visibility_s=7)
        self.history.add_score_read("replica-0", 1, START_S + 4).status = 429
        self.assert_missed_limits("scoring")
