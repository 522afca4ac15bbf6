"""Validates a table of events, and splits it into batches.

The cluster checks the same values, but only batch by batch, so it would save the part of a table before an invalid row.
"""

from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tuvalu._errors import create_invalid_argument, create_unknown_name
from tuvalu._features import FeatureColumn, append_array, encode_feature
from tuvalu._tables import Cells, read_cells
from tuvalu._values import convert_numbers
from tuvalu.v1.admin_pb2 import Topology
from tuvalu.v1.tuvalu_pb2 import LabelColumn, SendEventsRequest

# These do not follow the cluster's limits, so that a table has the same batches after a change of the schema.
_MAX_BATCH_ROWS = 8192
_MAX_BATCH_IDS = 100_000

_MAX_WEIGHT = 1_000_000
_WEIGHT_RANGE = f"a number above 0 and at most {_MAX_WEIGHT}"
_MAX_ACTION_NAMES = 256
_OMITTED = 2
_NUMERIC_LABEL = 3


class EncodedEvents:
    def __init__(self, topology: Topology, columns: dict[str, Any], event_count: int) -> None:
        self._topology = topology
        self._event_count = event_count
        self._features: list[FeatureColumn] = []
        self._labels: dict[str, tuple[NDArray[np.uint8], NDArray[np.float32]]] = {}
        self._objective_weights: dict[str, NDArray[np.float32]] = {}
        self._weights: NDArray[np.float32] | None = None
        self._flags: dict[str, NDArray[np.uint8]] = {}
        self._action_names: list[str] = []
        self._actions = b""
        self._has_action = np.zeros(event_count, np.bool_)
        self._add_columns(columns)
        self._validate_outcomes()

    def build_batches(self) -> Iterator[tuple[SendEventsRequest, int]]:
        """Yields each request, without a batch_id, and its event count."""
        ends = self._find_batch_ends()
        # A single batch is left to its partition's leader, which accepts its retry after the removal of an action.
        if len(ends) > 1:
            for name in self._action_names:
                if name and name not in self._topology.action_labels:
                    row = self._actions.index(self._action_names.index(name))
                    raise create_unknown_name(f"events[{row}].action", name, sorted(self._topology.action_labels))
        for start, end in zip([0, *ends], ends, strict=False):
            yield self._build_batch(start, end), end - start

    def _add_columns(self, columns: dict[str, Any]) -> None:
        features = {feature.name: feature for feature in self._topology.features}
        objectives = list(self._topology.objectives)
        # As in a file, a feature or an objective keeps its name if an event field has the same.
        fields = {name: (name, "") for name in ("action", "weight", "skip", "late", "timestamp_ms")}
        fields |= {prefix + name: ("weights", name) for name in objectives for prefix in ("weight_", "weights.")}
        fields |= {prefix + name: ("labels", name) for name in objectives for prefix in ("", "labels.")}
        used_fields: set[tuple[str, str]] = set()
        for name, column in columns.items():
            path = f"events[{{}}].{name}"
            if name in features:
                self._features.append(encode_feature(features[name], column, path))
                continue
            if name not in fields:
                raise create_unknown_name("events", name, [*features, *(key for key in fields if "." not in key)])
            if fields[name] in used_fields:
                raise create_invalid_argument("events", f"{'.'.join(fields[name])} has two columns; expected one")
            used_fields.add(fields[name])
            if fields[name][0] != "timestamp_ms":
                self._add_field(*fields[name], read_cells(column, path, nan_is_missing=name == "action"))

    def _add_field(self, field: str, objective: str, cells: Cells) -> None:
        if field == "action":
            self._add_actions(cells)
            return
        numbers = convert_numbers(cells, np.float32)
        if field == "labels":
            if objective in self._topology.max_values:
                cells.validate_values((numbers >= 0) & np.isfinite(numbers), "a finite amount of at least 0, or None")
            else:
                cells.validate_values((numbers >= 0) & (numbers <= 1), "a boolean, a number from 0 to 1, or None")
            codes = np.where((numbers == 0) | (numbers == 1), numbers, _NUMERIC_LABEL)
            self._labels[objective] = (
                cells.fill_rows(codes, _OMITTED, np.uint8),
                cells.fill_rows(numbers, 0, np.float32),
            )
        elif field in ("skip", "late"):
            cells.validate_values((numbers == 0) | (numbers == 1), "a boolean or None")
            self._flags[field] = cells.fill_rows(numbers, _OMITTED if field == "skip" else 0, np.uint8)
        else:
            cells.validate_values((numbers > 0) & (numbers <= _MAX_WEIGHT), _WEIGHT_RANGE)
            weights = cells.fill_rows(numbers, 1, np.float32)
            if objective:
                self._objective_weights[objective] = weights
            else:
                self._weights = weights

    def _add_actions(self, cells: Cells) -> None:
        names = cells.values
        if set(map(type, names)) != {str} or not all(names):
            is_name = np.array([isinstance(name, str) and name != "" for name in names], np.bool_)
            cells.validate_values(is_name, "the name of an action, or None")
        if len(names) == 0:
            return
        # The empty name marks an event that has labels.
        self._action_names = [*dict.fromkeys(names), *([] if cells.rows is None else [""])]
        if len(self._action_names) > _MAX_ACTION_NAMES:
            raise create_invalid_argument("events", f"has over {_MAX_ACTION_NAMES} distinct actions")
        indexes = {name: index for index, name in enumerate(self._action_names)}
        codes = np.frombuffer(bytes(map(indexes.__getitem__, names)), np.uint8)
        self._actions = cells.fill_rows(codes, len(indexes) - 1, np.uint8).tobytes()
        self._has_action = cells.fill_rows(True, False, np.bool_)

    def _validate_outcomes(self) -> None:
        has_label = np.zeros(self._event_count, np.bool_)
        for codes, _ in self._labels.values():
            has_label |= codes != _OMITTED
        if "late" in self._flags:
            _refuse_events(self._flags["late"] > has_label, "is late and has no label; expected labels, and no action")
        _refuse_events(has_label & self._has_action, "has both action and labels; expected one of them")
        _refuse_events(~(has_label | self._has_action), "has neither an action nor any labels")
        if self._weights is not None:
            for objective, factors in self._objective_weights.items():
                products = self._weights * factors
                problem = f"has a weight times weight_{objective} that is not {_WEIGHT_RANGE}"
                _refuse_events((products <= 0) | (products > _MAX_WEIGHT), problem)

    def _find_batch_ends(self) -> list[int]:
        topology = self._topology
        # A number trains two rows. Like the cluster, this ignores optional features, which a schema change can append.
        min_event_ids = max(1, sum(1 + feature.numeric for feature in topology.features if not feature.optional))
        max_rows = min(_MAX_BATCH_ROWS, max(topology.max_events, topology.max_request_ids // min_event_ids))
        max_ids = min(_MAX_BATCH_IDS, topology.max_request_ids or _MAX_BATCH_IDS)
        id_counts = np.zeros(self._event_count + 1, np.intp)
        for column in self._features:
            id_counts[1:] += (1 + column.feature.numeric) * (1 if column.id_counts is None else column.id_counts)
        offsets = np.cumsum(id_counts)
        ends = [0]
        while (start := ends[-1]) < self._event_count:
            end = int(np.searchsorted(offsets, offsets[start] + max_ids, side="right")) - 1
            ends.append(max(start + 1, min(end, start + max_rows)))
        return ends[1:]

    def _build_batch(self, start: int, end: int) -> SendEventsRequest:
        request = SendEventsRequest(
            columns=[column.build_message(start, end) for column in self._features],
            action_names=self._action_names,
            actions=self._actions[start:end],
            skips=self._flags["skip"][start:end].tobytes() if "skip" in self._flags else b"",
            late=self._flags["late"][start:end].tobytes() if "late" in self._flags else b"",
        )
        if self._weights is not None:
            append_array(request, SendEventsRequest.WEIGHTS_FIELD_NUMBER, self._weights[start:end])
        for objective in self._labels | self._objective_weights:
            labels = request.labels.add(objective=objective, values=bytes([_OMITTED]) * (end - start))
            if objective in self._labels:
                codes, numbers = self._labels[objective]
                labels.values = codes[start:end].tobytes()
                if _NUMERIC_LABEL in labels.values:
                    append_array(labels, LabelColumn.NUMBERS_FIELD_NUMBER, numbers[start:end])
            if objective in self._objective_weights:
                append_array(labels, LabelColumn.WEIGHTS_FIELD_NUMBER, self._objective_weights[objective][start:end])
        return request


def _refuse_events(is_invalid: NDArray[np.bool_], problem: str) -> None:
    if is_invalid.any():
        raise create_invalid_argument(f"events[{is_invalid.argmax()}]", problem)
