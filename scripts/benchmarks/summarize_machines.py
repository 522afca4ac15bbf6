"""Prints where the machines of a benchmark spent an interval, from the output of sample_machine.py.

Usage: python3 scripts/benchmarks/summarize_machines.py START_EPOCH_SECONDS SECONDS MACHINE/samples.jsonl.xz...
"""

import json
import lzma
import re
import sys
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path

BUCKET_PATTERN = re.compile(r'\w+_bucket\{\w+="(\w+)",le="([^"]+)"')
LISTED_THREAD_COUNT = 6


@dataclass
class Machine:
    name: str
    role: str
    rates: dict[str, defaultdict[str, float]]

    def get_cpu_share(self, *states: str) -> float:
        return sum(self.rates["cpu"][state] for state in states) / sum(self.rates["cpu"].values())

    def get_thread_total(self, prefix: str) -> float:
        return sum(rate for name, rate in self.rates["threads"].items() if name.startswith(prefix))


def read_machine(path: Path, start_time: float, end_time: float) -> Machine | None:
    samples = [json.loads(line) for line in lzma.decompress(path.read_bytes()).splitlines()]
    samples = [sample for sample in samples if start_time <= sample["time"] <= end_time]
    if len(samples) < 2:
        return None
    first, last = samples[0], samples[-1]
    seconds = last["time"] - first["time"]
    rates = {
        group: defaultdict(
            float, {name: (value - first[group].get(name, 0)) / seconds for name, value in last[group].items()}
        )
        for group in ("cpu", "network", "disk", "threads", "metrics")
    }
    return Machine(path.parent.name, last["role"], rates)


def format_spread(values: list[float]) -> str:
    """Returns the median, the 90th percentile and the maximum."""
    ordered = sorted(values)
    return " / ".join(f"{ordered[round(share * (len(ordered) - 1))]:.3g}" for share in (0.5, 0.9, 1))


def get_percentile_ms(buckets: dict[float, float], share: float) -> float:
    """Interpolates linearly within the cumulative histogram's bucket."""
    rank = share * max(buckets.values())
    lower_bound = lower_count = 0.0
    for bound, count in sorted(buckets.items()):
        if count >= rank:
            return 1000 * (lower_bound + (bound - lower_bound) * (rank - lower_count) / (count - lower_count))
        lower_bound, lower_count = bound, count
    raise ValueError("the histogram is empty")


def print_resources(machines: list[Machine]) -> None:
    columns: dict[str, list[float]] = {
        "JVM, cores": [machine.get_thread_total("run/") for machine in machines],
        "JVM threads waiting for a core": [machine.get_thread_total("wait/") for machine in machines],
        "busy, %": [100 * machine.get_cpu_share("user", "nice", "system", "irq", "softirq") for machine in machines],
        "steal, %": [100 * machine.get_cpu_share("steal") for machine in machines],
        "idle, %": [100 * machine.get_cpu_share("idle", "iowait") for machine in machines],
        "sent, MB/s": [machine.rates["network"]["sent_bytes"] / 1e6 for machine in machines],
        "packets/ms": [machine.rates["network"]["packets"] / 1000 for machine in machines],
        "written, MB/s": [machine.rates["disk"]["written_bytes"] / 1e6 for machine in machines],
        "disk busy, %": [100 * machine.rates["disk"]["busy_seconds"] for machine in machines],
    }
    print("  " + "; ".join(f"{name} {format_spread(values)}" for name, values in columns.items()))
    threads: dict[str, float] = defaultdict(float)
    for machine in machines:
        for name, rate in machine.rates["threads"].items():
            threads[name] += rate
    names = [name.removeprefix("run/") for name in threads if name.startswith("run/")]
    busiest = sorted(names, key=lambda name: -threads[f"run/{name}"])
    for name in busiest[:LISTED_THREAD_COUNT]:
        run_cores, wait_cores = (threads[f"{state}/{name}"] / len(machines) for state in ("run", "wait"))
        print(f"  thread {name}: runs {run_cores:.2f}, waits for a core {wait_cores:.2f}")
    most_stolen = sorted(machines, key=lambda machine: -machine.get_cpu_share("steal"))[:4]
    print("  most steal:", ", ".join(f"{machine.name} {machine.get_cpu_share('steal'):.0%}" for machine in most_stolen))


def print_latencies(machines: list[Machine]) -> None:
    histograms: dict[str, dict[str, dict[float, float]]] = defaultdict(lambda: defaultdict(dict))
    for machine in machines:
        for metric, rate in machine.rates["metrics"].items():
            if (match := BUCKET_PATTERN.match(metric)) and rate > 0:
                histograms[match[1]][machine.name][float(match[2])] = rate
    for stage, buckets_by_machine in histograms.items():
        medians = [get_percentile_ms(buckets, 0.5) for buckets in buckets_by_machine.values()]
        tails = {name: get_percentile_ms(buckets, 0.99) for name, buckets in buckets_by_machine.items()}
        slowest = max(tails, key=tails.__getitem__)
        print(f"  {stage}, ms: p50 {format_spread(medians)}; p99 {format_spread(list(tails.values()))} ({slowest})")


def main() -> None:
    start_time, seconds = float(sys.argv[1]), float(sys.argv[2])
    machines_by_role = defaultdict(list)
    for path in sys.argv[3:]:
        if machine := read_machine(Path(path), start_time, start_time + seconds):
            machines_by_role[machine.role].append(machine)
    print("Each figure is that of the median machine / the 90th percentile / the highest.")
    for role, machines in sorted(machines_by_role.items()):
        print(f"{role}, {len(machines)} machines")
        print_resources(machines)
        print_latencies(machines)


if __name__ == "__main__":
    main()
