"""Prints the CPU time and the wake-ups of a local cluster's threads, and the traffic of its disk, over one interval.

Usage: python3 scripts/benchmarks/thread_costs.py CLUSTER_DIRECTORY SECONDS [THREAD_COUNT]
"""

import json
import os
import re
import sys
import time
from collections import Counter
from pathlib import Path

SECTOR_BYTES = 512
# The indexes of the fields in /sys/dev/block/DEVICE/stat.
WRITE_COUNT, WRITE_SECTORS, DISCARD_SECTORS, FLUSH_COUNT = 4, 6, 13, 15


def read_threads(nodes: list[dict[str, str]]) -> dict[Path, tuple[str, str, int, int]]:
    """Returns each thread's role, name without digits, CPU nanoseconds and number of times that it was scheduled."""
    threads = {}
    for node in nodes:
        for task in Path(f"/proc/{node['pid']}/task").iterdir():
            try:
                cpu_nanos, _, run_count = map(int, (task / "schedstat").read_text().split())
                name = re.sub(r"[-#\d]+", "", (task / "comm").read_text().strip())
            except OSError:
                continue
            threads[task] = (node["role"].lower(), name, cpu_nanos, run_count)
    return threads


def read_disk(directory: Path) -> list[int]:
    device = directory.stat().st_dev
    return [
        int(field) for field in Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()
    ]


def main() -> None:
    directory, seconds = Path(sys.argv[1]), float(sys.argv[2])
    thread_count = int(sys.argv[3]) if len(sys.argv) > 3 else 0
    nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
    threads_before, disk_before = read_threads(nodes), read_disk(directory)
    time.sleep(seconds)
    threads_after, disk_after = read_threads(nodes), read_disk(directory)

    cpu_nanos: Counter[str] = Counter()
    run_counts: Counter[str] = Counter()
    for task, (role, name, nanos, run_count) in threads_after.items():
        _, _, previous_nanos, previous_run_count = threads_before.get(task, (role, name, 0, 0))
        for key in ("total", role, f"{role}/{name}"):
            cpu_nanos[key] += nanos - previous_nanos
            run_counts[key] += run_count - previous_run_count

    def format_costs(key: str) -> str:
        return f"{key} {cpu_nanos[key] / seconds / 1e9:.3f} ({run_counts[key] / seconds:.0f})"

    keys = [key for key, _ in cpu_nanos.most_common()]
    for key in [key for key in keys if "/" in key][:thread_count]:
        print(format_costs(key))
    print("cores (wake-ups/s):", ", ".join(format_costs(key) for key in keys if "/" not in key))
    rates = [(after - before) / seconds for before, after in zip(disk_before, disk_after, strict=True)]
    print(
        f"disk per second: {rates[WRITE_SECTORS] * SECTOR_BYTES / 1e6:.1f} MB in {rates[WRITE_COUNT]:.0f} writes,"
        f" {rates[FLUSH_COUNT]:.0f} flushes, {rates[DISCARD_SECTORS] * SECTOR_BYTES / 1e6:.1f} MB discarded"
    )


if __name__ == "__main__":
    main()
