"""The events of each batch, as a function of its number, so that a history need not store them.

A row is identified by its feature and an index; its ID is Header.id_base plus the index.

| Feature  | Rows                                                                                   |
|----------|----------------------------------------------------------------------------------------|
| clip     | One row per event, never written again                                                 |
| user     | HOT_ROW_COUNT rows shared by all batches                                               |
| author   | Row 0 in half of all events, and the other hot rows                                    |
| category | The feature that may expire: a hot row, rows that pause and return, one row per batch  |
"""

import random
from collections.abc import Iterable
from typing import NamedTuple

EVENTS_PER_BATCH = 6
HOT_ROW_COUNT = 12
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
    if get_expected_refusal(batch) == 400:
        events[-1] = events[-1]._replace(action="unknown")
    return events
