"""Damage to the files in a node's directory of dormant rows. The node may be running, and delete any file meanwhile."""

import contextlib
import os
import random
from collections.abc import Callable
from pathlib import Path

_PAGE_BYTES = 4096


def list_row_files(data_directory: Path) -> list[Path]:
    return sorted(data_directory.glob("dormant-rows/*.rows"))


def read_row_files(data_directory: Path) -> dict[str, bytes]:
    contents = {}
    for file in list_row_files(data_directory):
        with contextlib.suppress(FileNotFoundError):
            contents[file.name] = file.read_bytes()
    return contents


def replace_row_files(data_directory: Path, contents: dict[str, bytes]) -> None:
    damage_row_files(data_directory, "empty", random.Random())
    for name, content in contents.items():
        (data_directory / "dormant-rows" / name).write_bytes(content)


def damage_row_files(data_directory: Path, damage: str, generator: random.Random) -> int:
    """Applies one of DAMAGES to every file, or to half of them for "delete", and returns their number."""
    files = list_row_files(data_directory)
    if damage == "delete":
        files = generator.sample(files, (len(files) + 1) // 2)
    for file in files:
        with contextlib.suppress(FileNotFoundError):
            DAMAGES[damage](file, generator)
    return len(files)


def _erase_file(file: Path, _: random.Random) -> None:
    """Unlike a deletion alone, this also affects a node that has the file open."""
    os.truncate(file, 0)
    file.unlink()


def _truncate_file(file: Path, generator: random.Random) -> None:
    size_bytes = generator.randint(0, file.stat().st_size)
    os.truncate(file, generator.choice((size_bytes, size_bytes - size_bytes % _PAGE_BYTES)))


def _flip_bit(file: Path, generator: random.Random) -> None:
    with file.open("r+b", buffering=0) as output:
        position = generator.randint(0, file.stat().st_size)
        content = os.pread(output.fileno(), 1, position)
        os.pwrite(output.fileno(), bytes(byte ^ 1 << generator.randrange(8) for byte in content), position)


def _copy_page(file: Path, generator: random.Random) -> None:
    """Overwrites a page with an intact one of another file, as a misdirected write does."""
    source = generator.choice(sorted(set(file.parent.glob("*.rows")) - {file}) or [file])
    source_position, position = (
        generator.randrange(0, max(1, path.stat().st_size), _PAGE_BYTES) for path in (source, file)
    )
    with file.open("r+b", buffering=0) as output:
        os.pwrite(output.fileno(), source.read_bytes()[source_position : source_position + _PAGE_BYTES], position)


DAMAGES: dict[str, Callable[[Path, random.Random], None]] = {
    "empty": _erase_file,
    "delete": lambda file, _: file.unlink(),
    "truncate": _truncate_file,
    "corrupt": _flip_bit,
    "misdirect": _copy_page,
}
