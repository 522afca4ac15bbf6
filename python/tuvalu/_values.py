"""Converts cells to IDs and numbers. An array, or a list of one type, takes no Python loop."""

import array
import contextlib
import decimal
import itertools
import numbers
from typing import Any

import numpy as np
from numpy.typing import NDArray

from tuvalu._tables import Cells, Values, has_128_bit_integers

_MAX_ID = 2**64 - 1
_MAX_ID_DIGITS = len(str(_MAX_ID))
_MAX_STRING_ID_BYTES = 256
_MAX_BYTES_PER_CHARACTER = 4
_ID_RANGE = f"an integer from 0 to {_MAX_ID}"
_EXACT_ID = "an integer type, such as uint64 or pandas' UInt64, because a float of this size may be a rounded ID"


def convert_ids(cells: Cells) -> NDArray[np.uint64]:
    values = cells.values
    if isinstance(values, np.ndarray) and values.ndim == 1 and values.dtype.kind in "uif":
        if values.dtype.kind == "i":
            cells.validate_values(values >= 0, _ID_RANGE)
        elif values.dtype.kind == "f":
            cells.validate_values((values >= 0) & (values == np.floor(values)), _ID_RANGE)
            cells.validate_values(values < _get_exact_bound(values.dtype), _EXACT_ID)
        return values.astype(np.uint64, copy=False)
    types = set(map(type, values))
    with contextlib.suppress(OverflowError, ValueError):
        if types == {int}:
            return np.frombuffer(array.array("Q", values), np.uint64)
        if types == {str} and _is_decimal("".join(values)):
            return np.array(list(map(int, values)), np.uint64)
    return np.array([_convert_id(cells, index) for index in range(len(values))], np.uint64)


def convert_string_ids(cells: Cells) -> list[str]:
    """An integer stands for its digits, as in JSON."""
    values = cells.values
    if isinstance(values, np.ndarray) and values.ndim == 1 and values.dtype.kind in "ui":
        return list(map(str, values.tolist()))
    if isinstance(values, list) and set(map(type, values)) == {str} and all(values):
        with contextlib.suppress(UnicodeEncodeError):
            if max(map(len, values)) * _MAX_BYTES_PER_CHARACTER <= _MAX_STRING_ID_BYTES:
                "".join(values).encode()
                return values
    return [_convert_string_id(cells, index) for index in range(len(values))]


def convert_numbers(cells: Cells, dtype: type[np.floating[Any]]) -> NDArray[Any]:
    """A value beyond the range of `dtype` becomes an infinity."""
    values = cells.values
    is_numeric = isinstance(values, np.ndarray) and values.ndim == 1 and values.dtype.kind in "buif"
    if not is_numeric and not all(map(_is_number_type, set(map(type, values)))):
        cells.validate_values(np.array([_is_number_type(type(value)) for value in values]), "a number")
    try:
        with np.errstate(over="ignore"):
            return np.asarray(values, dtype)
    except OverflowError:
        raise cells.create_error(max(range(len(values)), key=lambda i: abs(values[i])), "a finite number") from None


def flatten_lists(cells: Cells, max_length: int) -> tuple[Cells, NDArray[np.intp]]:
    """Returns the elements of all lists, and the length of each list."""
    lists = cells.values
    expectation = f"a list of at most {max_length} IDs"
    elements: Values
    if isinstance(lists, np.ndarray) and lists.ndim == 2:
        lengths, elements = np.full(len(lists), lists.shape[1], np.intp), lists.reshape(-1)
    else:
        types = set(map(type, lists))
        if not types <= {list, tuple}:
            cells.validate_values(np.array(list(map(_is_list, lists))), expectation)
        lengths = np.fromiter(map(len, lists), np.intp, len(lists))
        # NumPy would concatenate int64 and uint64 as floats.
        if types == {np.ndarray} and len({ids.dtype for ids in lists}) == 1:
            elements = np.concatenate(lists)
        else:
            elements = list(itertools.chain.from_iterable(lists))
    cells.validate_values(lengths <= max_length, expectation)
    if isinstance(elements, np.ndarray) and elements.dtype.kind in "OUT":
        elements = elements.tolist()
    rows = np.repeat(np.arange(len(lengths)) if cells.rows is None else cells.rows, lengths)
    return Cells(cells.path + "[]", elements, cells.row_count, rows), lengths


def _convert_id(cells: Cells, index: int) -> int:
    value = cells.values[index]
    if isinstance(value, str) and len(value) <= _MAX_ID_DIGITS and _is_decimal(value):
        return _validate_id(cells, index, int(value))
    return _validate_id(cells, index, _convert_integer(cells, index, _ID_RANGE))


def _validate_id(cells: Cells, index: int, value: int) -> int:
    if not 0 <= value <= _MAX_ID:
        raise cells.create_error(index, _ID_RANGE)
    return value


def _convert_string_id(cells: Cells, index: int) -> str:
    value = cells.values[index]
    expectation = f"a string of 1 to {_MAX_STRING_ID_BYTES} bytes of UTF-8"
    text = value if isinstance(value, str) else str(_convert_integer(cells, index, expectation))
    with contextlib.suppress(UnicodeEncodeError):
        if 0 < len(text.encode()) <= _MAX_STRING_ID_BYTES:
            return text
    raise cells.create_error(index, expectation)


def _convert_integer(cells: Cells, index: int, expectation: str) -> int:
    value = cells.values[index]
    if isinstance(value, int | np.integer) and not isinstance(value, bool | np.timedelta64):
        return int(value)
    if isinstance(value, decimal.Decimal) and value.is_finite() and value == value.to_integral_value():
        return int(value)
    if isinstance(value, float | np.floating) and float(value).is_integer():
        if abs(float(value)) >= _get_exact_bound(np.asarray(value).dtype):
            raise cells.create_error(index, _EXACT_ID)
        return int(value)
    raise cells.create_error(index, expectation)


def _get_exact_bound(dtype: np.dtype[Any]) -> int:
    """Returns the lowest float to which another integer rounds. A longer type may have been a double before."""
    return 2 << min(int(np.finfo(dtype).nmant), int(np.finfo(np.float64).nmant))


def _is_decimal(text: str) -> bool:
    return text.isascii() and text.isdigit()


def _is_list(value: Any) -> bool:
    if isinstance(value, list | tuple | range) or has_128_bit_integers(value):
        return True
    return hasattr(value, "__array__") and np.ndim(value) == 1


def _is_number_type(kind: type) -> bool:
    return issubclass(kind, numbers.Real | decimal.Decimal | np.bool_) and not issubclass(kind, np.timedelta64)
