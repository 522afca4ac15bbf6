"""The command line: python3 -m checker record|flood|damage|restore|check|run. See docs/testing.md."""

import argparse
import functools
import json
import math
import random
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

from checker.checks.index import HistoryIndex
from checker.checks.timing import FAILOVER_LIMIT_S, LIMIT_NAMES
from checker.file_damage import DAMAGES, damage_row_files
from checker.flood import DEFAULT_CLIENT_COUNT, Flood
from checker.history import CheckerError, Header, HistoryWriter, read_faults, read_history
from checker.local.cluster import LocalCluster, read_cluster_access, reserve_base_port, run_tuvalu
from checker.local.schedule import TOPOLOGIES, ScheduleSettings, run_schedule
from checker.local.zone_faults import ZONE_COUNT
from checker.recording.connection import ClusterAccess
from checker.recording.recorder import RecordingSettings, record_history
from checker.report import Criteria, report_history
from checker.restore import RestoreCheck


def record_cluster(arguments: argparse.Namespace) -> bool:
    def wait_for_end(history: HistoryWriter) -> list[str]:
        print(f"Recording for {arguments.seconds:g} s from Unix time {history.header.start_unix_s:.3f}", flush=True)
        time.sleep(arguments.seconds)
        return []

    record_history(_read_access(arguments), _get_recording_settings(arguments), arguments.history, wait_for_end)
    return True


def flood_cluster(arguments: argparse.Namespace) -> bool:
    """Prints the overload as a line of a faults file."""
    start_unix_s = time.time()
    flood = Flood(_read_access(arguments), arguments.timeout)
    description = flood.overload_cluster(math.ceil(arguments.clients), arguments.seconds)
    print(json.dumps({"start": start_unix_s, "end": time.time(), "description": description, "is_overload": True}))
    return True


def damage_files(arguments: argparse.Namespace) -> bool:
    file_count = damage_row_files(arguments.data_directory, arguments.damage, random.Random())
    if not file_count:
        raise CheckerError(f"{arguments.data_directory} has no file of dormant rows")
    print(f"Damaged {file_count} files at Unix time {time.time():.3f}")
    return True


def check_restore(arguments: argparse.Namespace) -> bool:
    access = _read_access(arguments)
    options = [f"--dir={arguments.dir}"]
    if not arguments.dir:
        options = [f"--url={','.join(arguments.url)}", f"--api-token-file={arguments.api_token_file}"]
        options += [f"--ca-certificate={access.ca_certificate}"] if access.ca_certificate else []
    run_command = functools.partial(run_tuvalu, arguments.tuvalu, options)
    RestoreCheck(access, HistoryIndex(read_history(arguments.history)), run_command, arguments.timeout).check_restore()
    print("PASSED: the exports and the restored rows equal the final read")
    return True


def check_history(arguments: argparse.Namespace) -> bool:
    records = read_history(arguments.history)
    if arguments.faults:
        assert isinstance(records[0], Header)
        records += read_faults(arguments.faults, records[0])
    return report_history(records, _get_criteria(arguments))


def run_local_faults(arguments: argparse.Namespace) -> bool:
    directory = arguments.dir or Path(tempfile.mkdtemp(prefix="tuvalu-checker-"))
    directory.mkdir(parents=True, exist_ok=True)
    if any(directory.iterdir()):
        raise CheckerError(f"--dir {directory} is not empty")
    schedule = ScheduleSettings(
        seed=arguments.seed,
        topology=arguments.topology,
        zone_count=arguments.zones,
        base_port=arguments.base_port or reserve_base_port(),
        overrides=arguments.set,
        fault_names=arguments.faults,
        duration_s=arguments.seconds,
        interval_s=arguments.interval,
        next_executable=arguments.upgrade_to,
    )
    print(f"Seed {schedule.seed}, {schedule.topology} topology; the history and logs are in {directory}", flush=True)
    history_path = directory / "history.jsonl.gz"
    cluster = LocalCluster(arguments.tuvalu, directory / "cluster")
    records = run_schedule(cluster, schedule, _get_recording_settings(arguments), history_path)
    has_passed = report_history(records, _get_criteria(arguments))
    if has_passed and not arguments.dir:
        shutil.rmtree(directory)
    return has_passed


def _read_access(arguments: argparse.Namespace) -> ClusterAccess:
    if arguments.dir:
        return read_cluster_access(arguments.dir)
    if not arguments.api_token_file:
        raise CheckerError("--url requires --api-token-file")
    return ClusterAccess(arguments.url, arguments.api_token_file.read_text().strip(), arguments.ca_certificate)


def _get_criteria(arguments: argparse.Namespace) -> Criteria:
    enforced_limits = LIMIT_NAMES if arguments.enforce_timing else arguments.enforce_limit
    return Criteria(enforced_limits, arguments.require_coverage, arguments.failover_limit)


def _get_recording_settings(arguments: argparse.Namespace) -> RecordingSettings:
    return RecordingSettings(
        arguments.batch_rate,
        arguments.read_rate,
        arguments.max_lag,
        arguments.ttl,
        arguments.timeout,
        arguments.dormant_rows,
    )


def _parse_positive_number(text: str) -> float:
    if not float(text) > 0:
        raise argparse.ArgumentTypeError(f"{text} is not above 0")
    return float(text)


def _add_access_options(parser: argparse.ArgumentParser) -> None:
    target = parser.add_mutually_exclusive_group(required=True)
    target.add_argument("--dir", type=Path, help="the directory of a local cluster")
    target.add_argument("--url", action="append", help="a node's public URL; repeatable")
    parser.add_argument("--api-token-file", type=Path, help="required with --url")
    parser.add_argument("--ca-certificate", type=Path, help="a private certificate authority, in PEM")


def _add_recording_options(
    parser: argparse.ArgumentParser, duration_s: float, max_lag_s: float, ttl_s: float | None
) -> None:
    _add_number_options(
        parser,
        ("--seconds", duration_s, "the duration of the traffic"),
        ("--batch-rate", 40, "new batches per second"),
        ("--read-rate", 200, "sampled reads per second, over all nodes"),
        ("--max-lag", max_lag_s, "the cluster's serving.max_lag, in seconds"),
        ("--ttl", ttl_s, "the cluster's features.category.ttl, in seconds, if rows expire during the run"),
        ("--timeout", 120, "seconds for each step of the final read"),
    )
    parser.add_argument("--dormant-rows", action="store_true", help="keep most rows only on the nodes' disks")


def _add_number_options(parser: argparse.ArgumentParser, *options: tuple[str, float | None, str]) -> None:
    for option, default, description in options:
        parser.add_argument(
            option,
            type=_parse_positive_number,
            default=default,
            metavar="N",
            help=f"{description} (default: {default})",
        )


def _create_parser() -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(prog="python3 -m checker", description="Checks Tuvalu's promises from outside.")
    commands = parser.add_subparsers(required=True)

    record = commands.add_parser("record", help="record a history from a running cluster")
    record.set_defaults(run_command=record_cluster)
    record.add_argument("history", type=Path, help="the file to write, gzipped JSON Lines")
    _add_access_options(record)
    _add_recording_options(record, duration_s=60, max_lag_s=30, ttl_s=None)

    flood = commands.add_parser("flood", help="overload a running cluster, and count the trained events")
    flood.set_defaults(run_command=flood_cluster)
    _add_access_options(flood)
    _add_number_options(
        flood,
        ("--seconds", 20, "the duration of the traffic"),
        ("--clients", DEFAULT_CLIENT_COUNT, "concurrent connections"),
        ("--timeout", 120, "seconds for the last acknowledgement, and for training the backlog"),
    )

    damage = commands.add_parser("damage", help="damage the files of dormant rows of one node on this machine")
    damage.set_defaults(run_command=damage_files)
    damage.add_argument("damage", choices=DAMAGES)
    damage.add_argument("data_directory", type=Path, help="the node's node.data_directory")

    restore = commands.add_parser("restore", help="compare an export and a restore with a history's final read")
    restore.set_defaults(run_command=check_restore)
    restore.add_argument("history", type=Path)
    _add_access_options(restore)
    _add_number_options(restore, ("--timeout", 120, "seconds for each call"))

    check = commands.add_parser("check", help="check a history against each promise")
    check.set_defaults(run_command=check_history)
    check.add_argument("history", type=Path)
    check.add_argument("--faults", type=Path, help="a JSON Lines file with the times of injected faults")

    run = commands.add_parser("run", help="start a local cluster, inject faults, record and check")
    run.set_defaults(run_command=run_local_faults)
    run.add_argument("faults", nargs="*", help="fault names, in order (default: every fault, in the seed's order)")
    run.add_argument("--seed", type=int, default=1, help="selects the order, nodes and durations (default: 1)")
    run.add_argument("--topology", choices=TOPOLOGIES, default="full")
    run.add_argument("--zones", type=int, choices=[ZONE_COUNT], help="passed to tuvalu up; adds the faults of zones")
    run.add_argument("--upgrade-to", type=Path, metavar="PATH", help="the next build; see scripts/test-upgrade")
    run.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="passed to tuvalu up")
    run.add_argument("--dir", type=Path, help="an empty directory (default: temporary, kept after a failure)")
    run.add_argument("--base-port", type=int, help="default: a free range")
    _add_number_options(run, ("--interval", 4, "seconds before, between and after the faults"))
    _add_recording_options(run, duration_s=math.inf, max_lag_s=5, ttl_s=10)

    for command in (restore, run):
        command.add_argument(
            "--tuvalu", type=Path, default=Path(__file__).resolve().parents[1] / "tuvalu", metavar="PATH"
        )
    for command in (check, run):
        command.add_argument("--enforce-timing", action="store_true", help="also fail on any missed time limit")
        command.add_argument(
            "--enforce-limit",
            action="append",
            default=[],
            choices=LIMIT_NAMES,
            help="also fail on this one; repeatable",
        )
        _add_number_options(command, ("--failover-limit", FAILOVER_LIMIT_S, "seconds to resume after a single failure"))
        command.add_argument(
            "--require-coverage", action="store_true", help="also fail if a check or limit has no samples"
        )
    return parser


def main() -> int:
    arguments = _create_parser().parse_args()
    # SIGTERM then unwinds the stack like SIGINT, which closes the history and stops a local cluster.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        return 0 if arguments.run_command(arguments) else 1
    except (CheckerError, OSError) as error:
        print(f"checker: {error}", file=sys.stderr)
        return 1
    except KeyboardInterrupt:
        return 130


if __name__ == "__main__":
    sys.exit(main())
