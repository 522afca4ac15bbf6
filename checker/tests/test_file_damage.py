"""Each kind of damage changes the files of dormant rows, and no other file."""

import random
import tempfile
import unittest
from pathlib import Path

from checker.file_damage import DAMAGES, damage_row_files, read_row_files, replace_row_files


class FileDamageTest(unittest.TestCase):
    def test_each_damage_changes_only_row_files(self) -> None:
        generator = random.Random(1)
        contents = {f"{number}.rows": generator.randbytes(1 << 16) for number in range(4)}
        for damage in DAMAGES:
            with self.subTest(damage), tempfile.TemporaryDirectory() as name:
                lock_file = Path(name, "dormant-rows", "lock")
                lock_file.parent.mkdir()
                lock_file.touch()
                replace_row_files(Path(name), contents)
                self.assertEqual(read_row_files(Path(name)), contents)

                file_count = damage_row_files(Path(name), damage, generator)

                self.assertEqual(len(contents.items() - read_row_files(Path(name)).items()), file_count)
                self.assertGreater(file_count, 0)
                self.assertTrue(lock_file.exists())
