"""A deleted user is absent wherever the deletion is reflected, and never returns."""

from checker.checks.index import HistoryIndex, Outcomes, Row


def check_deleted_rows_absent(index: HistoryIndex) -> Outcomes:
    """The final read reflects every acknowledged deletion."""
    rows = {Row("user", number) for call in index.deletions if call.has_succeeded() for number in call.indexes}
    for row in rows:
        for observation in index.all_observations.get(row, ()):
            if observation.read.token_reflected and observation.read.purpose in ("deletion", "final"):
                yield f"{row} was deleted, but is present: {observation}" if observation.present else None


def check_deleted_rows_never_return(index: HistoryIndex) -> Outcomes:
    for row in index.first_deletion_us:
        was_present, absent = False, None
        for observation in index.all_observations.get(row, ()):
            if absent:
                yield f"{row} was deleted in {absent}, but returned in {observation}" if observation.present else None
            elif observation.present:
                was_present = True
            elif was_present or (observation.read.purpose == "deletion" and observation.read.token_reflected):
                absent = observation
