"""The durations of acknowledgements, visibility and scoring, as the recorder's clients observed them."""

import itertools
import math
from collections import defaultdict
from typing import NamedTuple

from checker import workload
from checker.checks.index import HistoryIndex
from checker.history import NO_RESPONSE, SECOND_US, Call, Read, ScoreRead, Send

# A probe that starts later and finds its batch present would measure its own delay.
_MAX_PROBE_DELAY_US = SECOND_US // 4


class Duration(NamedTuple):
    """node received the first request."""

    node: str
    start_us: int
    end_us: int
    has_failed: bool = False

    def get_seconds(self) -> float:
        return math.inf if self.has_failed else (self.end_us - self.start_us) / SECOND_US


def measure_acknowledgements(index: HistoryIndex) -> list[Duration]:
    """Measures each retried batch from its first attempt to its last, through any ingest nodes."""
    attempts: dict[int, list[Send]] = defaultdict(list)
    for send in index.sends:
        if not send.is_duplicate and not send.is_last_attempt and workload.get_expected_refusal(send.batch) is None:
            attempts[send.batch].append(send)
    return [Duration(sends[0].node, sends[0].invoked_us, sends[-1].completed_us) for sends in attempts.values()]


def measure_visibility(index: HistoryIndex) -> list[Duration]:
    """Measures each probed batch from its acknowledgement to its last probe, unless the replica was down."""
    probes: dict[str, list[Read]] = defaultdict(list)
    for call in index.calls:
        if isinstance(call, Read) and call.purpose == "probe":
            probes[call.node].append(call)
    durations = []
    for node, node_probes in probes.items():
        for batch, group in itertools.groupby(node_probes, lambda read: read.token_batches[-1]):
            reads = list(group)
            last_read = next((read for read in reads if read.token_reflected), reads[-1])
            acknowledged_us = index.acknowledged_us[batch]
            is_recent = reads[0].invoked_us - acknowledged_us < _MAX_PROBE_DELAY_US
            if (is_recent or not all(reads[0].present)) and not any(_is_node_down(index, read) for read in reads):
                durations.append(Duration(node, acknowledged_us, last_read.completed_us))
    return durations


def measure_scoring(index: HistoryIndex) -> list[Duration]:
    """Measures the requests that do not wait for a token. A refusal or a timeout counts as infinite."""
    return [
        Duration(call.node, call.invoked_us, call.completed_us, not call.has_succeeded())
        for call in index.calls
        if isinstance(call, ScoreRead) and call.max_wait_ms == 0 and not _is_node_down(index, call)
    ]


def _is_node_down(index: HistoryIndex, call: Call) -> bool:
    """A timeout on a node that completes the final read is a slow response, not a stopped or removed node."""
    is_member = index.footer is not None and call.node in index.footer.final_nodes
    return call.status == NO_RESPONSE and not (is_member and call.error == TimeoutError.__name__)
