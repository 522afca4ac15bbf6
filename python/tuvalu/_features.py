"""Encodes the values of features as the columns of requests."""

from collections.abc import Mapping
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import numpy as np
from google.protobuf.message import Message
from numpy.typing import NDArray

from tuvalu._errors import create_invalid_argument, create_unknown_name
from tuvalu._tables import Values, read_cells, read_table
from tuvalu._values import convert_ids, convert_numbers, convert_string_ids, flatten_lists
from tuvalu.v1.admin_pb2 import Topology
from tuvalu.v1.tuvalu_pb2 import Column

_LENGTH_DELIMITED_WIRE_TYPE = 2


@dataclass(frozen=True)
class FeatureColumn:
    feature: Topology.Feature
    values: Values
    id_counts: NDArray[np.intp] | None
    """By row, or None if every row has one value."""

    @cached_property
    def _offsets(self) -> NDArray[np.intp]:
        return np.concatenate(([0], np.asarray(self.id_counts).cumsum()))

    def build_message(self, start_row: int, end_row: int, *, is_scoring: bool = False) -> Column:
        message = Column(feature=self.feature.name)
        if self.id_counts is None:
            values = self.values[start_row:end_row]
        else:
            values = self.values[self._offsets[start_row] : self._offsets[end_row]]
            message.id_counts.extend(self.id_counts[start_row:end_row].tolist())
        if isinstance(values, list):
            message.string_ids.extend(values)
        elif self.feature.numeric:
            append_array(message, Column.NUMBERS_FIELD_NUMBER, values)
        else:
            append_array(message, Column.PACKED_IDS_FIELD_NUMBER if is_scoring else Column.IDS_FIELD_NUMBER, values)
        return message


def encode_feature(feature: Topology.Feature, column: Any, path: str) -> FeatureColumn:
    cells = read_cells(column, path, nan_is_missing=not feature.numeric)
    if not feature.optional:
        cells.validate_presence()
    id_counts = None if cells.rows is None else cells.fill_rows(1, 0, np.intp)
    if feature.max_ids:
        elements, lengths = flatten_lists(cells, feature.max_ids)
        cells, id_counts = elements, cells.fill_rows(lengths, 0, np.intp)
    if not feature.numeric:
        return FeatureColumn(feature, (convert_string_ids if feature.string_ids else convert_ids)(cells), id_counts)
    numbers = convert_numbers(cells, np.float64)
    cells.validate_values(np.isfinite(numbers), "a finite number, or None if the feature is optional")
    return FeatureColumn(feature, numbers, id_counts)


def encode_score_columns(
    topology: Topology, request: Mapping[str, Any], candidate_columns: dict[str, Any], candidate_count: int
) -> list[Column]:
    if candidate_count == 0:
        raise create_invalid_argument("candidates", "is empty; expected at least one")
    messages = []
    for table_name, path, columns, row_count in (
        ("request", "request.", {name: [value] for name, value in request.items()}, 1),
        ("candidates", "candidates[{}].", candidate_columns, candidate_count),
    ):
        is_request = table_name == "request"
        features = {feature.name: feature for feature in topology.features if feature.request_side == is_request}
        for name, column in columns.items():
            if name not in features:
                raise create_unknown_name(table_name, name, list(features))
            encoded = encode_feature(features[name], column, path + name)
            messages.append(encoded.build_message(0, row_count, is_scoring=True))
    return messages


def encode_row_ids(topology: Topology, feature_name: str, ids: Any) -> Values:
    features = {feature.name: feature for feature in topology.features}
    if feature_name not in features:
        raise create_unknown_name("feature", feature_name, list(features))
    columns, _ = read_table({"ids": list(ids) if isinstance(ids, set | frozenset) else ids}, "request")
    scalar_feature = Topology.Feature(string_ids=features[feature_name].string_ids)
    return encode_feature(scalar_feature, columns["ids"], "ids[{}]").values


def append_array(message: Message, field_number: int, array: NDArray[Any]) -> None:
    """Copies `array` into a packed field of the same element type, without a Python object per element."""
    content = array.astype(array.dtype.newbyteorder("<"), copy=False).tobytes()
    header = _encode_varint(field_number << 3 | _LENGTH_DELIMITED_WIRE_TYPE) + _encode_varint(len(content))
    message.MergeFromString(header + content)


def _encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + _encode_varint(value >> 7)
