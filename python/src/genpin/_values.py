"""Conversion of Python values to ids, labels, properties and features, by the rules of internal/values.

A value is kept exactly or refused with an error that names its field. NumPy is used only through its objects' methods.

- A str, also as an Enum, is kept as it is. A bool gives the label "true" or "false", and is refused as an id.
- An int or Decimal fits any numeric column that holds it, and a property if a float64 holds it. As an id or label it
  loses redundant zeros: Decimal("19.90") gives "19.9".
- A float fits a float column, and an int64 column if it is whole. It is refused as an id.
- A float32 column rounds a float, and an int below 2^53. A vector rounds its components.
- A datetime, date or UUID becomes the string that capture writes, such as "2030-01-02 01:04:05+00".
- None is null, gives no label, and is refused as an id.
- A list, tuple or NumPy array is a list property, or one label for each element. It is refused as a feature or an id.
- A NumPy scalar counts as the matching type, and a float32 as its shortest decimal, except that a feature keeps an
  integer up to 2^53 exactly.
"""

import math
import numbers
import uuid
from collections.abc import Iterable, Mapping
from datetime import UTC, date, datetime
from decimal import Decimal
from enum import Flag
from typing import Any

from google.protobuf import struct_pb2

from genpin._errors import new_value_error
from genpin._float32 import widen_float

ID = str | int | Decimal | uuid.UUID

_MAX_EXACT_INTEGER = 2**53 - 1
_MAX_FLOAT32_INTEGER = 2**24
_MAX_PROPERTY_DEPTH = 16
# No id, label or float has a longer plain form.
_MAX_DECIMAL_EXPONENT = 1024
# About 31 years, which every timer and protobuf Duration can hold.
_MAX_SECONDS = 1e9

_Scalar = str | bool | int | float | Decimal | None


def _is_numpy(value: object) -> bool:
    return hasattr(value, "dtype") and hasattr(value, "ndim")


def _convert_numpy_scalar(field: str, value: Any) -> object:
    if not isinstance(value, str | bytes):
        value = value[()]  # unwraps an array of no dimensions
    kind = value.dtype.kind if _is_numpy(value) else "O"
    if kind == "f":
        # A float32 counts as its shortest decimal, as a captured column of type real does.
        return Decimal(str(value)) if value.itemsize > 8 else _widen_numpy_float(value)
    if kind == "M" and value.dtype.str[-3:] != "[D]":
        microseconds = value.astype("datetime64[us]")
        if microseconds != value or not isinstance(microseconds.item(), datetime):
            raise new_value_error(field, value, "expected a time in whole microseconds, in the years 1 to 9999")
        return microseconds.item()
    if kind == "m" or (kind == "M" and not isinstance(value.item(), date)):
        raise new_value_error(field, value, "expected a date or time in the years 1 to 9999")
    return value if kind == "O" else value.item()


def _widen_numpy_float(value: Any) -> float:
    return widen_float(float(value)) if value.itemsize < 8 and math.isfinite(value) else float(value)


def _format_datetime(field: str, value: datetime) -> str:
    """Return the text that capture gives a timestamp, or with a time zone a timestamptz."""
    if value != value or getattr(value, "nanosecond", None):  # pandas has NaT and nanoseconds
        raise new_value_error(field, value, "expected a time in whole microseconds")
    is_aware = value.utcoffset() is not None
    utc_value = value.astimezone(UTC).replace(tzinfo=None) if is_aware else value
    return utc_value.isoformat(" ", "microseconds").rstrip("0").rstrip(".") + ("+00" if is_aware else "")


def get_text(value: str) -> str:
    """Return the characters of value. A subclass of str, such as an Enum, can be formatted as other text."""
    return str.__str__(value)


def convert_scalar(field: str, value: Any) -> _Scalar:
    """Return value as one of the basic types. Numbers are finite."""
    if _is_numpy(value) and value.ndim == 0:
        value = _convert_numpy_scalar(field, value)
    if isinstance(value, str):
        return get_text(value)
    if value is None or isinstance(value, bool):
        return value
    if isinstance(value, numbers.Integral):
        return int(value)
    if isinstance(value, float) and math.isfinite(value):
        return value
    if isinstance(value, Decimal) and value.is_finite() and abs(value.adjusted()) <= _MAX_DECIMAL_EXPONENT:
        return value
    if isinstance(value, datetime):
        return _format_datetime(field, value)
    if isinstance(value, date | uuid.UUID):
        return str(value)
    raise new_value_error(field, value, "expected a string, bool, finite number, datetime, date or UUID")


def _to_decimal(number: int | float | Decimal) -> Decimal:
    return Decimal(float.__repr__(number) if isinstance(number, float) else number)


def _format_plain(number: int | float | Decimal) -> str:
    """Return number without an exponent or redundant zeros."""
    text = f"{_to_decimal(number):f}" if number else "0"
    return text.rstrip("0").rstrip(".") if "." in text else text


def _find_exact_float(number: int | float | Decimal) -> float | None:
    """Return the float that is read back as number, if there is one."""
    decimal = _to_decimal(number)
    nearest = float(decimal)
    return nearest if _to_decimal(nearest) == decimal else None


def format_id(field: str, value: object) -> str:
    """Return the id that capture gives value."""
    if isinstance(value, str):
        return value
    scalar = convert_scalar(field, value)
    # A float may already have rounded the id.
    if scalar is None or isinstance(scalar, bool | float):
        raise new_value_error(field, value, "expected a string, integer, Decimal or UUID")
    return scalar if isinstance(scalar, str) else _format_plain(scalar)


def _is_collection(value: Any) -> bool:
    if _is_numpy(value):
        return bool(value.ndim)
    # A Flag iterates over its named bits, each of which is a Flag again.
    return isinstance(value, Iterable) and not isinstance(value, str | bytes | bytearray | Mapping | Flag)


def list_operands(value: Any) -> list[Any]:
    """Return the elements of a collection, or else value alone. Those of a set are sorted, for a repeatable request."""
    if isinstance(value, set | frozenset):
        return sorted(value, key=repr)
    return list(value) if _is_collection(value) else [value]


def list_label_values(field: str, value: Any) -> list[str]:
    """Return the texts that a filter from a walk would take from value as a property."""
    if _is_collection(value):
        return [text for element in value for text in list_label_values(field, element)]
    scalar = convert_scalar(field, value)
    if scalar is None or isinstance(scalar, str):
        return [] if scalar is None else [scalar]
    if isinstance(scalar, bool):
        return ["true" if scalar else "false"]
    number = _find_exact_float(scalar)
    if not number or 1e-6 <= abs(number) < 1e21:
        return [_format_plain(scalar)]
    return [repr(number).replace("e-0", "e-")]


def fill_vector(target: Any, field: str, vector: Any) -> None:
    """Add the components to a repeated float field, which rounds them to float32."""
    try:
        target.extend(vector.tolist() if hasattr(vector, "tolist") else vector)
    except (TypeError, ValueError, OverflowError):
        raise new_value_error(field, vector, "expected a one-dimensional sequence of numbers") from None


def _set_scalar(target: struct_pb2.Value, field: str, scalar: _Scalar) -> None:
    if scalar is None:
        target.null_value = struct_pb2.NULL_VALUE
    elif isinstance(scalar, bool):
        target.bool_value = scalar
    elif isinstance(scalar, str):
        try:
            target.string_value = scalar
        except ValueError:
            raise new_value_error(field, scalar, "expected a string without unpaired surrogates") from None
    else:
        target.number_value = float(scalar)


def fill_features(target: struct_pb2.Struct, values: Mapping[str, Any]) -> None:
    """Set the values of a feature row."""
    target.SetInParent()
    fields = target.fields
    for name, value in values.items():
        if type(value) is float and math.isfinite(value):
            fields[name].number_value = value
            continue
        field = f"values.{name}"
        scalar = convert_scalar(field, value)
        # A column rounds a number to its type, but refuses a decimal string that it cannot hold.
        max_integer = _MAX_EXACT_INTEGER if isinstance(value, int) else _MAX_FLOAT32_INTEGER
        if isinstance(scalar, Decimal) or (isinstance(scalar, int) and abs(scalar) > max_integer):
            scalar = _format_plain(scalar)
        elif isinstance(scalar, float) and _MAX_FLOAT32_INTEGER < abs(scalar) <= _MAX_EXACT_INTEGER:
            # The shortest decimal of such a float32 is another integer, which an int64 column would accept.
            scalar = float(value)
        _set_scalar(fields[name], field, scalar)


def fill_properties(target: struct_pb2.Struct, field: str, values: Mapping[str, Any], depth: int = 1) -> None:
    """Set the members of a JSON object."""
    target.SetInParent()
    for name, value in values.items():
        if not isinstance(name, str):
            raise new_value_error(field, name, "expected names that are strings")
        _set_property(target.fields[name], f"{field}.{name}", value, depth)


def _set_property(target: struct_pb2.Value, field: str, value: Any, depth: int) -> None:
    if depth > _MAX_PROPERTY_DEPTH:
        raise new_value_error(field, value, f"expected at most {_MAX_PROPERTY_DEPTH} levels of nesting")
    if isinstance(value, Mapping):
        fill_properties(target.struct_value, field, value, depth + 1)
        return
    if _is_collection(value) and not isinstance(value, set | frozenset):  # a set has no repeatable order
        target.list_value.SetInParent()
        for element in value:
            _set_property(target.list_value.values.add(), field, element, depth + 1)
        return
    scalar = convert_scalar(field, value)
    is_large_integer = isinstance(scalar, int) and abs(scalar) > _MAX_EXACT_INTEGER
    if isinstance(scalar, int | Decimal) and (is_large_integer or isinstance(scalar, Decimal)):
        number = _find_exact_float(scalar)
        must_equal = is_large_integer or _MAX_EXACT_INTEGER < abs(Decimal(scalar)) < 10**21
        if number is None or (must_equal and number != scalar):
            raise new_value_error(field, value, "a float64 would round the number, so pass it as a string")
    _set_scalar(target, field, scalar)


def decode_struct(struct: struct_pb2.Struct) -> dict[str, Any]:
    """Return struct as a dictionary. Whole numbers become int."""
    fields = struct.fields
    return {name: _decode_value(fields[name]) for name in fields}


def _decode_value(value: struct_pb2.Value) -> Any:
    # Another kind has the number 0 and the string "", so most values need no test of their kind.
    if number := value.number_value:
        return int(number) if number.is_integer() and abs(number) <= _MAX_EXACT_INTEGER else number
    if text := value.string_value:
        return text
    match value.WhichOneof("kind"):
        case "number_value":
            return 0
        case "string_value":
            return ""
        case "bool_value":
            return value.bool_value
        case "list_value":
            return [_decode_value(element) for element in value.list_value.values]
        case "struct_value":
            return decode_struct(value.struct_value)
        case _:
            return None


def convert_seconds(field: str, seconds: float) -> float:
    """Return a positive duration as a float. A longer one than _MAX_SECONDS, such as infinity, gives _MAX_SECONDS."""
    try:
        converted = float(min(seconds, _MAX_SECONDS) if isinstance(seconds, int) else seconds)
    except (TypeError, ValueError, OverflowError):
        converted = math.nan
    if not converted > 0:
        raise new_value_error(field, seconds, "expected a positive number of seconds")
    return min(converted, _MAX_SECONDS)


def list_strings(values: str | Iterable[str]) -> list[str]:
    """Return values as a list; a single string is one element, not its characters."""
    return [values] if isinstance(values, str) else list(values)


def format_owner_id(owner_id: ID | None) -> str:
    """Return the id of an owner, or "" for None. An empty id is refused, because it would mean a shared document."""
    if owner_id is None:
        return ""
    formatted_id = format_id("owner_id", owner_id)
    if not formatted_id:
        raise new_value_error("owner_id", owner_id, "expected an id that is not empty, or None")
    return formatted_id
