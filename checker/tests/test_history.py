"""The history and fault file formats."""

import tempfile
import unittest
from contextlib import closing
from pathlib import Path

from checker.history import SECOND_US, CheckerError, Header, HistoryWriter, read_faults, read_history
from checker.tests.reference_history import ReferenceHistory


class HistoryFileTest(unittest.TestCase):
    def setUp(self) -> None:
        self.path = Path(self.enterContext(tempfile.TemporaryDirectory())) / "file"
        self.records = ReferenceHistory().records
        assert isinstance(self.records[0], Header)
        self.header = self.records[0]

    def write_history(self) -> None:
        with closing(HistoryWriter(self.path, self.header)) as writer:
            for record in self.records[1:]:
                writer.append_record(record)

    def test_reads_written_records(self) -> None:
        self.write_history()
        self.assertEqual(read_history(self.path), self.records)

    def test_reads_prefix_of_truncated_file(self) -> None:
        self.write_history()
        self.path.write_bytes(self.path.read_bytes()[:-200])
        records = read_history(self.path)
        self.assertLess(len(records), len(self.records))
        self.assertEqual(records, self.records[: len(records)])

    def test_refuses_newer_format(self) -> None:
        self.header.format_version = 3
        self.write_history()
        with self.assertRaisesRegex(CheckerError, "format_version is 3, expected 2"):
            read_history(self.path)

    def test_converts_fault_times_to_history_clock(self) -> None:
        self.path.write_text('{"start": 1002.5, "end": 1004, "description": "pause"}\n\n')
        (fault,) = read_faults(self.path, self.header)
        self.assertEqual((fault.start_us, fault.end_us), (2.5 * SECOND_US, 4 * SECOND_US))

    def test_names_line_of_invalid_fault(self) -> None:
        self.path.write_text('{"start": 1002.5, "description": "pause"}\n')
        with self.assertRaisesRegex(CheckerError, "line 1 is not a fault.*end"):
            read_faults(self.path, self.header)
