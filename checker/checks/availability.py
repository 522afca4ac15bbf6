"""Refusals are explicit, and the cluster recovers once the faults end."""

from checker import workload
from checker.checks.index import HistoryIndex, Outcomes, describe_call
from checker.history import NO_RESPONSE, SECOND_US, Read, Send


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


def check_serving_during_training_outages(index: HistoryIndex) -> Outcomes:
    """No replica answers STALE during a fault of only trainers, which includes their restart and takeover.

    A refusal within max_lag of the fault's start is due to lag from before the fault, so it is not compared.
    """
    trainers = {read.node for read in index.reads if read.role == "trainer"}
    replica_reads = [call for call in index.calls if isinstance(call, Read) and call.role == "replica"]
    for fault in index.faults:
        is_isolated = not any(
            other is not fault and other.start_us <= fault.end_us and fault.start_us <= other.end_us
            for other in index.faults
        )
        if is_isolated and fault.nodes and trainers.issuperset(fault.nodes):
            start_us = fault.start_us + index.header.max_lag_s * SECOND_US
            for read in replica_reads:
                if start_us < read.invoked_us <= fault.end_us:
                    is_refused = read.error.startswith("STALE")
                    yield f"{describe_call(read)} failed with STALE during {fault.description}" if is_refused else None


def check_recovery(index: HistoryIndex) -> Outcomes:
    if index.footer is None:
        yield "the history has no footer: the recorder was interrupted before its final read ended"
    else:
        yield from (None for _ in index.footer.final_nodes)
        yield from index.footer.failures
