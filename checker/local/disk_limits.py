"""A full or slow disk for running processes."""

import contextlib
import os
import resource
from collections.abc import Iterator
from pathlib import Path

_BLKIO_ROOT = Path("/sys/fs/cgroup/blkio")
_MAX_FILE_BYTES = 4096
_SLOW_OPERATIONS_PER_S = 20


@contextlib.contextmanager
def refuse_writes(pids: list[int]) -> Iterator[None]:
    """Fails each write beyond a file's first page with EFBIG, which needs no privilege. The logs are affected too."""
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    try:
        for pid in pids:
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (_MAX_FILE_BYTES, limits[1]))
        yield
    finally:
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)


def can_throttle_disk() -> bool:
    return os.access(_BLKIO_ROOT, os.W_OK)


@contextlib.contextmanager
def throttle_disk(pid: int, directory: Path) -> Iterator[None]:
    """Limits the reads and writes of pid on the device of directory, which must be a whole block device."""
    device = directory.stat().st_dev
    group = _BLKIO_ROOT / f"tuvalu-checker-{pid}"
    group.mkdir()
    try:
        for direction in ("read", "write"):
            limit = f"{os.major(device)}:{os.minor(device)} {_SLOW_OPERATIONS_PER_S}"
            (group / f"blkio.throttle.{direction}_iops_device").write_text(limit)
        (group / "cgroup.procs").write_text(str(pid))
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            (_BLKIO_ROOT / "cgroup.procs").write_text(str(pid))
        group.rmdir()
