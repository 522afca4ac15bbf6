"""Reads the caller's containers as columns, without a conversion that could round a value.

No data frame library is imported: pandas, Polars and Arrow objects are recognized by their methods.
"""

import itertools
from collections.abc import Iterable, Mapping, Set
from dataclasses import dataclass
from typing import Any, Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from tuvalu._errors import TuvaluError, create_invalid_argument


class DataFrame(Protocol):
    @property
    def columns(self) -> Any: ...


Table: TypeAlias = Mapping[str, Any] | Iterable[Mapping[str, Any]] | DataFrame | NDArray[np.void]
"""Columns by name, rows, a data frame or a structured array."""

Values: TypeAlias = NDArray[Any] | list[Any]

_NEVER_MISSING_TYPES = frozenset({int, str, bool, list, tuple})
_NULL_METHODS = (("isna", "dropna"), ("is_null", "drop_nulls"), ("is_null", "drop_null"))


@dataclass(frozen=True)
class Cells:
    """The values of one column that are not missing."""

    path: str
    """Names a cell in an error, with `{}` for its row."""
    values: Values
    row_count: int
    rows: NDArray[np.intp] | None = None
    """The row of each value, or None if every row has one."""

    def create_error(self, index: int, expectation: str) -> TuvaluError:
        value = self.values[index]
        text = repr(value.item() if isinstance(value, np.number | np.bool_ | np.str_) else value)
        row = index if self.rows is None else self.rows[index]
        return create_invalid_argument(self.path.format(row), f"is {text[:80]}; expected {expectation}")

    def validate_values(self, is_valid: NDArray[np.bool_], expectation: str) -> None:
        if not is_valid.all():
            raise self.create_error(int(is_valid.argmin()), expectation)

    def validate_presence(self) -> None:
        if self.rows is not None:
            row = self.fill_rows(True, False, np.bool_).argmin()
            raise create_invalid_argument(self.path.format(row), "is missing; expected a value, as it is not optional")

    def fill_rows(self, values: Any, default: float, dtype: type[np.generic]) -> NDArray[Any]:
        """Returns one element per row: that of `values`, or `default` where the cell is missing."""
        filled = np.full(self.row_count, default, dtype)
        filled[slice(None) if self.rows is None else self.rows] = values
        return filled


def read_table(table: Table, table_name: str) -> tuple[dict[str, Any], int]:
    """Returns the columns by name, and the row count. A scalar stands for a column in which every row has it."""
    columns = _read_columns(table, table_name)
    lengths = {name: len(column) for name, column in columns.items() if _is_column(column, f"{table_name}.{name}")}
    if len(set(lengths.values())) > 1:
        raise create_invalid_argument(table_name, f"the columns have the lengths {lengths}; expected one length")
    row_count = next(iter(lengths.values()), 1 if columns else 0)
    return {name: column if name in lengths else [column] * row_count for name, column in columns.items()}, row_count


def read_cells(column: Any, path: str, *, nan_is_missing: bool = True) -> Cells:
    """Separates the missing values. In a pandas column NaN is always one, because pandas has no other marker."""
    row_count = len(column)
    is_missing = None
    if isinstance(column, np.ma.MaskedArray):
        if column.ndim > 1:
            column = [row.compressed() for row in column]
        else:
            is_missing, column = np.ma.getmaskarray(column), column.compressed()
    elif not isinstance(column, list | np.ndarray):
        for find_nulls, drop_nulls in _NULL_METHODS:
            if hasattr(column, drop_nulls):
                # An integer column with nulls would become an array of floats.
                is_missing = np.asarray(getattr(column, find_nulls)(), np.bool_)
                if is_missing.ndim > 1:
                    raise create_invalid_argument(path.format(0), "is a row of a data frame; expected one column")
                column = getattr(column, drop_nulls)() if is_missing.any() else column
                break
    if has_128_bit_integers(column):
        column = column.to_list()
    values: Values = np.asarray(column) if hasattr(column, "__array__") else list(column)
    if isinstance(values, np.ndarray) and values.dtype.kind in "OUT":
        values = values.tolist()
    rows = np.flatnonzero(~is_missing) if is_missing is not None and is_missing.any() else None
    is_present = _find_present(values, nan_is_missing)
    if is_present is not None and not is_present.all():
        rows = np.flatnonzero(is_present) if rows is None else rows[is_present]
        values = values[is_present] if isinstance(values, np.ndarray) else list(itertools.compress(values, is_present))
    return Cells(path, values, row_count, rows)


def has_128_bit_integers(column: Any) -> bool:
    """Polars infers Int128 for an ID of at least 2^63, and panics when it converts that type to a NumPy array."""
    return hasattr(column, "to_list") and "Int128" in str(getattr(column, "dtype", ""))


def _find_present(values: Values, nan_is_missing: bool) -> NDArray[np.bool_] | None:
    if isinstance(values, np.ndarray):
        return ~np.isnan(values) if nan_is_missing and values.dtype.kind == "f" and values.ndim == 1 else None
    types = set(map(type, values)) - _NEVER_MISSING_TYPES
    null_types = {kind for kind in types if kind.__name__ in ("NoneType", "NAType", "MaskedConstant")}
    nan_types = {kind for kind in types if nan_is_missing and issubclass(kind, float | np.floating)}
    if not null_types and not nan_types:
        return None
    return np.array(
        [type(value) not in null_types and (type(value) not in nan_types or value == value) for value in values]
    )


def _is_column(value: object, path: str) -> bool:
    if isinstance(value, str | bytes) or getattr(value, "ndim", 1) == 0 or not isinstance(value, Iterable):
        return False
    if isinstance(value, Mapping | Set) or not hasattr(value, "__len__"):
        raise create_invalid_argument(path, f"is a {type(value).__name__}; expected a list, an array or a scalar")
    return True


def _read_columns(table: Any, table_name: str) -> dict[str, Any]:
    if isinstance(table, Mapping):
        return dict(_flatten_mapping(table))
    if hasattr(table, "columns") or getattr(getattr(table, "dtype", None), "names", None):
        names = list(
            table.dtype.names if isinstance(table, np.ndarray) else getattr(table, "column_names", table.columns)
        )
        if len(set(names)) < len(names):
            raise create_invalid_argument(table_name, f"has the columns {names}; expected distinct names")
        return dict(_flatten_mapping({name: table[name] for name in names}))
    rows = list(table) if isinstance(table, Iterable) else [table]
    for index, row in enumerate(rows):
        if not isinstance(row, Mapping):
            raise create_invalid_argument(
                f"{table_name}[{index}]", f"is a {type(row).__name__}; expected a dict of values by name"
            )
    columns = dict(_flatten_mapping(_transpose_rows(rows)))
    if rows and not columns:
        raise create_invalid_argument(f"{table_name}[0]", "has no values")
    return columns


def _transpose_rows(rows: list[Any]) -> dict[str, list[Any]]:
    return {name: [row.get(name) for row in rows] for name in dict.fromkeys(itertools.chain.from_iterable(rows))}


def _flatten_mapping(columns: Mapping[str, Any]) -> Iterable[tuple[str, Any]]:
    """Replaces `labels` and `weights` by columns such as `labels.like`, if they have values by objective."""
    for name, column in columns.items():
        nested = _read_nested_columns(column, name) if name in ("labels", "weights") else None
        if nested is None:
            yield name, column
        else:
            yield from ((f"{name}.{objective}", values) for objective, values in nested.items())


def _read_nested_columns(column: Any, name: str) -> Mapping[str, Any] | None:
    if isinstance(column, Mapping):
        return column
    if not _is_column(column, name):
        return {} if column is None else None
    cells = read_cells(column.to_list() if hasattr(column, "to_list") else column, name)
    if not all(isinstance(value, Mapping) for value in cells.values):
        return None
    rows: list[Any] = [{}] * cells.row_count
    for row, value in zip(range(cells.row_count) if cells.rows is None else cells.rows, cells.values, strict=True):
        rows[row] = value
    return _transpose_rows(rows)
