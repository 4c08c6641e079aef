"""Conversion between Python values and google.protobuf.Struct, whose only number type is a double."""

from collections.abc import Iterable, Mapping
from typing import Any

from google.protobuf import struct_pb2

MAX_EXACT_INTEGER = 2**53 - 1


def is_inexact_integer(value: object) -> bool:
    """Return whether value is an integer that a double would round."""
    return isinstance(value, int) and abs(value) > MAX_EXACT_INTEGER


def encode_struct(values: Mapping[str, Any] | None) -> struct_pb2.Struct | None:
    """Return values as a Struct. Raises ValueError for a value that JSON cannot hold exactly."""
    if values is None:
        return None
    _check_exact("properties", values)
    struct = struct_pb2.Struct()
    struct.update(values)
    return struct


def _check_exact(path: str, value: object) -> None:
    if is_inexact_integer(value):
        raise ValueError(f"{path} is {value}: pass an integer of magnitude 2**53 or more as a string")
    if isinstance(value, Mapping):
        for name, element in value.items():
            _check_exact(f"{path}.{name}", element)
    elif isinstance(value, list | tuple):
        for element in value:
            _check_exact(path, element)


def decode_struct(struct: struct_pb2.Struct) -> dict[str, Any]:
    """Return struct as a dictionary. Whole numbers become int."""
    return {name: decode_value(value) for name, value in struct.fields.items()}


def decode_value(value: struct_pb2.Value) -> Any:
    """Return one JSON value."""
    match value.WhichOneof("kind"):
        case "number_value":
            number = value.number_value
            return int(number) if number.is_integer() and abs(number) <= MAX_EXACT_INTEGER else number
        case "string_value":
            return value.string_value
        case "bool_value":
            return value.bool_value
        case "list_value":
            return [decode_value(element) for element in value.list_value.values]
        case "struct_value":
            return decode_struct(value.struct_value)
        case _:
            return None


def list_strings(values: str | Iterable[str]) -> list[str]:
    """Return values as a list; a single string is one element, not its characters."""
    return [values] if isinstance(values, str) else list(values)
