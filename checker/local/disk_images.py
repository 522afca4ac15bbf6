"""An ext4 image per data directory, whose shutdown loses the unsynced writes as a power loss does. Needs root."""

import contextlib
import errno
import fcntl
import os
import random
import shutil
import struct
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

_BLOCK_BYTES = 4096
_RECENT_WRITE_S = 5
_FILLER_NAME = "filler"
_FIFREEZE = 0xC0045877
_FITHAW = 0xC0045878
_EXT4_IOC_SHUTDOWN = 0x8004587D
_EXT4_GOING_FLAGS_NOLOGFLUSH = 2


@dataclass(frozen=True)
class DiskImage:
    image_file: Path
    mount_point: Path
    size_bytes: int

    def create_from_directory(self) -> None:
        """Moves the files of mount_point into a new, unmounted image."""
        with self.image_file.open("wb") as image:
            image.truncate(self.size_bytes)
        subprocess.run(["mkfs.ext4", "-q", "-d", self.mount_point, self.image_file], check=True)
        shutil.rmtree(self.mount_point)
        self.mount_point.mkdir()

    def mount_image(self) -> None:
        subprocess.run(["mount", "-o", "loop,discard", self.image_file, self.mount_point], check=True)

    def shut_down_file_system(self) -> None:
        """Fails every later write and fsync, and flushes neither the data nor the file system's journal."""
        self._control_file_system(_EXT4_IOC_SHUTDOWN, _EXT4_GOING_FLAGS_NOLOGFLUSH)

    @contextlib.contextmanager
    def block_writes(self) -> Iterator[None]:
        """Stalls every fsync of the images that are stored in this one."""
        self._control_file_system(_FIFREEZE, 0)
        try:
            yield
        finally:
            self._control_file_system(_FITHAW, 0)

    def allocate_free_blocks(self) -> None:
        """Extends a file until a write of one more block fails with ENOSPC."""
        with (self.mount_point / _FILLER_NAME).open("ab") as filler:
            size_bytes = self.size_bytes
            while size_bytes >= _BLOCK_BYTES:
                try:
                    os.posix_fallocate(filler.fileno(), filler.seek(0, os.SEEK_END), size_bytes)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    size_bytes //= 2

    def release_allocated_blocks(self) -> None:
        (self.mount_point / _FILLER_NAME).unlink()

    def read_recent_logs(self) -> dict[Path, bytes]:
        """Returns the journals, entry logs and write-ahead logs that are being written, unsynced bytes included."""
        return {
            file: file.read_bytes()
            for pattern in ("*.txn", "*.log", "log.*")
            for file in self.mount_point.rglob(pattern)
            if time.time() - file.stat().st_mtime < _RECENT_WRITE_S
        }

    def unmount_image(self) -> None:
        if self.mount_point.is_mount():
            subprocess.run(["umount", self.mount_point], check=True)

    def _control_file_system(self, request: int, argument: int) -> None:
        descriptor = os.open(self.mount_point, os.O_RDONLY)
        try:
            fcntl.ioctl(descriptor, request, struct.pack("I", argument))
        finally:
            os.close(descriptor)


def persist_random_blocks(file: Path, cached_content: bytes, generator: random.Random) -> None:
    """Writes half of the blocks that a shutdown has lost, as a disk that reorders writes may. None was fsynced."""
    if not file.exists():
        return
    stored_content = file.read_bytes()
    with file.open("r+b") as output:
        for position in range(0, len(cached_content), _BLOCK_BYTES):
            block = cached_content[position : position + _BLOCK_BYTES]
            if not stored_content.startswith(block, position) and generator.random() < 0.5:
                output.seek(position)
                output.write(block)
        output.flush()
        os.fsync(output.fileno())
