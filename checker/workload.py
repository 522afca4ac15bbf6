"""The events of each batch, as a function of its number, so that a history need not store them.

A row is identified by its feature and an index; its ID is Header.id_base plus the index.

| Feature  | Rows                                                                                   |
|----------|----------------------------------------------------------------------------------------|
| clip     | One row per event, never written again                                                 |
| user     | HOT_ROW_COUNT rows shared by all batches, and deletable rows with two events each      |
| author   | Row 0 in half of all events, the other hot rows, and COLD_ROW_COUNT cold rows          |
| category | The feature that may expire: a hot row, rows that pause and return, one row per batch  |
"""

import random
from collections.abc import Iterable
from typing import NamedTuple

EVENTS_PER_BATCH = 6
HOT_ROW_COUNT = 12
# At the default rate, a cold row is idle for about 5 s between its events.
COLD_ROW_COUNT = 200
COLD_AUTHORS = range(HOT_ROW_COUNT, HOT_ROW_COUNT + COLD_ROW_COUNT)
RECURRING_ROW_COUNT = 24
BATCHES_PER_RECURRENCE = 50
UNWRITTEN_INDEX = -1
EXPIRING_FEATURE = "category"
FEATURES = ("user", "clip", "author", EXPIRING_FEATURE)


class Event(NamedTuple):
    user: int
    clip: int
    author: int
    category: int
    action: str


def get_expected_refusal(batch: int) -> int | None:
    """Returns the HTTP status of a batch that is sent with an unknown action or a wrong API token, else None."""
    return {49: 400, 99: 401}.get(batch % 100)


def get_clip_indexes(batches: Iterable[int]) -> list[int]:
    return [batch * EVENTS_PER_BATCH + offset for batch in batches for offset in range(EVENTS_PER_BATCH)]


def get_clip_batch(clip_index: int) -> int:
    return clip_index // EVENTS_PER_BATCH


def get_category_indexes(batch: int) -> tuple[int, int, int]:
    """Returns the hot, the recurring and the batch's own category."""
    return 0, 1 + batch // BATCHES_PER_RECURRENCE % RECURRING_ROW_COUNT, 1 + RECURRING_ROW_COUNT + batch


def get_deletable_user(batch: int) -> int:
    return HOT_ROW_COUNT + batch // (2 * COLD_ROW_COUNT) * COLD_ROW_COUNT + batch % COLD_ROW_COUNT


def get_deletable_users(last_batch: int) -> range:
    """Returns a range that includes the deletable users of all batches up to last_batch."""
    return range(HOT_ROW_COUNT, get_deletable_user(last_batch) + COLD_ROW_COUNT)


def get_user_batches(deletable_user: int) -> tuple[int, int]:
    group, offset = divmod(deletable_user - HOT_ROW_COUNT, COLD_ROW_COUNT)
    first_batch = 2 * group * COLD_ROW_COUNT + offset
    return first_batch, first_batch + COLD_ROW_COUNT


def create_events(batch: int) -> list[Event]:
    generator = random.Random(batch)
    categories = get_category_indexes(batch)
    events = [
        Event(
            user=generator.randrange(HOT_ROW_COUNT),
            clip=clip,
            author=generator.randrange(HOT_ROW_COUNT) if clip % 2 else 0,
            category=categories[clip % len(categories)],
            action=generator.choice(("skip", "like")),
        )
        for clip in get_clip_indexes([batch])
    ]
    events[1] = events[1]._replace(user=get_deletable_user(batch), author=generator.choice(COLD_AUTHORS))
    if get_expected_refusal(batch) == 400:
        events[-1] = events[-1]._replace(action="unknown")
    return events
