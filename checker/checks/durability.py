"""P1 and P2: acknowledged events are saved, and trained exactly once."""

from collections import defaultdict

from checker import workload
from checker.checks.index import HistoryIndex, Observation, Outcomes, Row


def check_acknowledged_batches_saved(index: HistoryIndex) -> Outcomes:
    for batch, observations in _get_final_clips(index).items():
        if batch in index.acknowledged_us:
            absent = next((observation for observation in observations if not observation.present), None)
            yield absent and f"batch {batch} was acknowledged, but a clip is absent: {absent}"


def check_unacknowledged_batches_whole(index: HistoryIndex) -> Outcomes:
    for batch, observations in _get_final_clips(index).items():
        if batch not in index.acknowledged_us:
            states = {observation.present: observation for observation in observations}
            yield None if len(states) == 1 else f"batch {batch} is partly saved: {states[True]} and {states[False]}"


def check_rows_have_events(index: HistoryIndex) -> Outcomes:
    """A row is present only after a valid batch with it was sent; neither reads nor refused batches allocate it."""
    for row, observations in index.observations.items():
        first_sent_us = min((index.first_sent_us[batch] for batch in index.row_events.get(row, ())), default=None)
        for observation in observations:
            has_event = first_sent_us is not None and first_sent_us < observation.read.completed_us
            yield None if has_event or not observation.present else f"{row} has no valid event: {observation}"


def check_event_count_bounds(index: HistoryIndex) -> Outcomes:
    """An event_count includes the events before a reflected barrier, and at most the events that were sent."""
    for row, observations in index.observations.items():
        sent_events = index.create_event_timeline(row, index.first_sent_us)
        acknowledged_events = index.create_event_timeline(row, index.acknowledged_us)
        for observation in observations:
            if observation.event_count is not None:
                maximum = sent_events.get_aggregate_before(observation.read.completed_us) or 0
                minimum = int(observation.present)
                if not index.can_expire(row):
                    minimum = (
                        acknowledged_events.get_aggregate_before(index.get_barrier_us(observation.read)) or minimum
                    )
                is_valid = minimum <= observation.event_count <= maximum
                yield None if is_valid else f"{row} must have {minimum} to {maximum} events: {observation}"


def check_final_event_counts(index: HistoryIndex) -> Outcomes:
    saved_batches = set(index.acknowledged_us) | {
        batch
        for batch, observations in _get_final_clips(index).items()
        if any(observation.present for observation in observations)
    }
    for row, observations in index.observations.items():
        if not index.can_expire(row):
            expected = sum(count for batch, count in index.row_events.get(row, {}).items() if batch in saved_batches)
            for observation in observations:
                if observation.read.purpose == "final" and observation.event_count is not None:
                    is_valid = observation.event_count == expected
                    yield None if is_valid else f"{row} must have {expected} events: {observation}"


def check_values_change_only_by_events(index: HistoryIndex) -> Outcomes:
    """A row has one value per event_count. A row of a single batch has one value, also where the count is unknown."""
    for row, observations in index.observations.items():
        is_single_batch = len(index.row_events.get(row, ())) == 1
        if index.can_expire(row) and not is_single_batch:
            continue
        first_observations: dict[int | None, Observation] = {}
        for observation in observations:
            if observation.present and observation.value and (is_single_batch or observation.event_count):
                first = first_observations.setdefault(None if is_single_batch else observation.event_count, observation)
                if first is not observation:
                    is_valid = first.value == observation.value
                    yield None if is_valid else f"{row} changed without an event: {first} and {observation}"


def _get_final_clips(index: HistoryIndex) -> dict[int, list[Observation]]:
    """Returns the final read's observations of each batch's clips."""
    final_clips: dict[int, list[Observation]] = defaultdict(list)
    for batch in index.first_sent_us:
        for number in workload.get_clip_indexes([batch]):
            for observation in index.observations.get(Row("clip", number), ()):
                if observation.read.purpose == "final":
                    final_clips[batch].append(observation)
    return final_clips
