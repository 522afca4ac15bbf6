"""Prints a machine's cumulative counters as JSON Lines until it is stopped, for summarize_machines.py.

Usage: python3 scripts/benchmarks/sample_machine.py ROLE [METRICS_URL API_TOKEN_FILE] > samples.jsonl
"""

import contextlib
import json
import re
import sys
import time
import urllib.request
from collections import defaultdict
from pathlib import Path

INTERVAL_SECONDS = 5
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
METRIC_PATTERN = re.compile(
    r"^tuvalu_(\w*(?:freshness_stage_seconds|request_duration_seconds|cross_zone)\S*) (\S+)$", re.MULTILINE
)


def read_cpu() -> dict[str, float]:
    ticks = Path("/proc/stat").read_text().split()[1:]
    return {state: int(count) / 100 for state, count in zip(CPU_STATES, ticks, strict=False)}


def read_network() -> dict[str, float]:
    """Returns the totals of the external interface that has sent most, so that a tunnel's traffic counts once."""
    lines = [line.strip() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    rows = [line.split(":")[1].split() for line in lines if not line.startswith("lo:")]
    row = max(rows, key=lambda fields: int(fields[8]))
    return {"received_bytes": int(row[0]), "sent_bytes": int(row[8]), "packets": int(row[1]) + int(row[9])}


def read_disk() -> dict[str, float]:
    rows = [path.read_text().split() for path in Path("/sys/block").glob("*d[a-z]/stat")]
    row = max(rows, key=lambda fields: int(fields[6]))
    return {"written_bytes": int(row[6]) * 512, "busy_seconds": int(row[9]) / 1000}


def read_threads() -> dict[str, float]:
    """Returns the seconds that the JVMs' threads have run and have waited for a core, by name without digits."""
    seconds: dict[str, float] = defaultdict(float)
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "comm").read_text().strip() != "java":
                continue
            for task in (process / "task").iterdir():
                name = re.sub(r"[-#\d]+", "", (task / "comm").read_text().strip())
                run_nanos, wait_nanos, _ = map(int, (task / "schedstat").read_text().split())
                seconds[f"run/{name}"] += run_nanos / 1e9
                seconds[f"wait/{name}"] += wait_nanos / 1e9
    return {key: round(value, 3) for key, value in seconds.items() if value >= 0.01}


def read_metrics(url: str, token_file: str) -> dict[str, float]:
    """Returns the node's latency histograms, or nothing while it is down."""
    request = urllib.request.Request(url, headers={"Authorization": f"Bearer {Path(token_file).read_text().strip()}"})
    try:
        with urllib.request.urlopen(request, timeout=2) as response:
            return {name: float(value) for name, value in METRIC_PATTERN.findall(response.read().decode())}
    except OSError:
        return {}


def main() -> None:
    while True:
        sample = {
            "role": sys.argv[1],
            "time": time.time(),
            "cpu": read_cpu(),
            "network": read_network(),
            "disk": read_disk(),
            "threads": read_threads(),
            "metrics": read_metrics(*sys.argv[2:]) if sys.argv[2:] else {},
        }
        print(json.dumps(sample), flush=True)
        time.sleep(INTERVAL_SECONDS - time.time() % INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
