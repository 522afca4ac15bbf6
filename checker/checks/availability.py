"""Refusals are explicit, and the cluster recovers once the faults end."""

from checker import workload
from checker.checks.index import HistoryIndex, Outcomes, describe_call
from checker.history import NO_RESPONSE, Read, Send


def check_explicit_refusals(index: HistoryIndex) -> Outcomes:
    """Every response is well-formed, with a documented status that fits its request."""
    for call in index.calls:
        if call.status != NO_RESPONSE:
            refusal = workload.get_expected_refusal(call.batch) if isinstance(call, Send) else None
            expected_statuses = {refusal or 200, 429, 503} | ({307} if isinstance(call, Read) else set())
            if call.status not in expected_statuses or call.error.startswith("MALFORMED"):
                yield f"{describe_call(call)} has status {call.status} {call.error}"
            elif isinstance(call, Read) and call.allow_stale and call.error.startswith("STALE"):
                yield f"{describe_call(call)} set allow_stale, but failed with {call.error}"
            else:
                yield None


def check_recovery(index: HistoryIndex) -> Outcomes:
    if index.footer is None:
        yield "the history has no footer: the recorder was interrupted before its final read ended"
    else:
        yield from (None for _ in index.footer.final_nodes)
        yield from index.footer.failures
