"""P8 and F3: rows expire after their TTL and not before, and then read as one default value."""

import itertools
from collections.abc import Iterator

from checker.checks.index import HistoryIndex, Observation, Outcomes, Row, Timeline
from checker.history import SECOND_US


def check_default_values(index: HistoryIndex) -> Outcomes:
    first: Observation | None = None
    for row, observations in index.observations.items():
        for observation in observations:
            if not observation.present and observation.value is not None:
                first = first or observation
                is_default = observation.value == first.value and not observation.event_count
                yield None if is_default else f"{row} is absent as {observation}, another row as {first}"


def check_no_early_expiry(index: HistoryIndex) -> Outcomes:
    """A row is present while an event that it certainly reflects was sent less than the TTL ago."""
    lifetime_us = (index.header.ttl_s or 0) * SECOND_US
    for row, observations in _get_expiring_rows(index):
        sent_us = {batch: index.first_sent_us[batch] for batch in index.row_events[row]}
        newest_acknowledged = Timeline[int](
            ((index.acknowledged_us[batch], sent_us[batch]) for batch in sent_us if batch in index.acknowledged_us), max
        )
        was_present = False
        for observation in observations:
            read = observation.read
            was_present |= observation.present
            times_us = [sent_us[batch] for batch in read.token_batches if read.token_reflected and batch in sent_us]
            if (time_us := newest_acknowledged.get_aggregate_before(index.get_barrier_us(read))) is not None:
                times_us.append(time_us)
            if was_present and len(sent_us) == 1:
                times_us += sent_us.values()
            if times_us and read.completed_us < max(times_us) + lifetime_us:
                yield (
                    None
                    if observation.present
                    else f"{row} has an event sent at {max(times_us) / SECOND_US:.3f} s, but is absent: {observation}"
                )


def check_expired_events_forgotten(index: HistoryIndex) -> Outcomes:
    """After an expiry, a row returns only through a new event, and counts only new events."""
    for row, observations in _get_expiring_rows(index):
        sent_events = index.create_event_timeline(row, index.first_sent_us)
        acknowledged_events = index.create_event_timeline(row, index.acknowledged_us)
        is_single_batch = len(index.row_events[row]) == 1
        expired_count = 0
        for previous, observation in itertools.pairwise(observations):
            if not observation.present:
                if is_single_batch and previous.present:
                    expired_count = sum(index.row_events[row].values())
                barrier_us = index.get_barrier_us(observation.read)
                expired_count = max(expired_count, acknowledged_events.get_aggregate_before(barrier_us) or 0)
            if expired_count:
                maximum = max(0, (sent_events.get_aggregate_before(observation.read.completed_us) or 0) - expired_count)
                is_valid = (observation.event_count or observation.present) <= maximum
                yield None if is_valid else f"{row} has at most {maximum} events since it expired: {observation}"


def check_idle_rows_expire(index: HistoryIndex) -> Outcomes:
    """The final read polls each row until it expires, so a row that reads refresh fails here too."""
    final_nodes = index.footer.final_nodes if index.footer else []
    for row, observations in _get_expiring_rows(index):
        last_observations = {item.read.node: item for item in observations if item.read.purpose == "final"}
        for node, observation in last_observations.items():
            if node in final_nodes:
                yield f"{row} did not expire: {observation}" if observation.present else None


def _get_expiring_rows(index: HistoryIndex) -> Iterator[tuple[Row, list[Observation]]]:
    return (
        (row, items) for row, items in index.observations.items() if index.can_expire(row) and row in index.row_events
    )
