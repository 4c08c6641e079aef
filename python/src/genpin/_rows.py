"""Decodes the packed rows of package row."""

import functools
import itertools
import struct
from collections.abc import Sequence
from typing import Any

from genpin._float32 import widen_floats
from genpin.v1 import common_pb2

FeatureValue = float | int | bool | str | None

_FORMAT_BY_TYPE: dict[int, str] = {
    common_pb2.COLUMN_TYPE_FLOAT32: "f",
    common_pb2.COLUMN_TYPE_FLOAT64: "d",
    common_pb2.COLUMN_TYPE_INT64: "q",
    common_pb2.COLUMN_TYPE_BOOL: "?",
    common_pb2.COLUMN_TYPE_STRING: "s",
}
# A layout is cached for each pattern of missing and null columns.
_MAX_CACHED_LAYOUTS = 64


def _read_varint(data: bytes, offset: int) -> tuple[int, int]:
    """Return the number at offset, and the offset after it."""
    number = data[offset] & 0x7F
    shift = 7
    while data[offset] & 0x80:
        offset += 1
        number |= (data[offset] & 0x7F) << shift
        shift += 7
    return number, offset + 1


class _NumberRun:
    """Adjacent values of fixed width. They are unpacked by one call for the float32 values and one for the others."""

    def __init__(self, columns: Sequence[tuple[str, str]]):
        self._float_names = [name for name, code in columns if code == "f"]
        self._other_names = [name for name, code in columns if code != "f"]
        codes = [code for _, code in columns]
        paddings = {code: f"{struct.calcsize('<' + code)}x" for code in set(codes)}
        self._floats = struct.Struct("<" + "".join("f" if code == "f" else paddings[code] for code in codes))
        self._upper_halves = struct.Struct(self._floats.format.replace("f", "xxH"))
        self._others = struct.Struct("<" + "".join(paddings[code] if code == "f" else code for code in codes))

    def decode_values(self, row: bytes, offset: int, values: dict[str, Any]) -> int:
        if self._float_names:
            numbers = widen_floats(self._floats.unpack_from(row, offset), self._upper_halves.unpack_from(row, offset))
            values.update(zip(self._float_names, numbers, strict=False))
        if self._other_names:
            values.update(zip(self._other_names, self._others.unpack_from(row, offset), strict=False))
        return offset + self._floats.size


class _StringRun:
    """Adjacent strings."""

    def __init__(self, columns: Sequence[tuple[str, str]]):
        self._names = [name for name, _ in columns]

    def decode_values(self, row: bytes, offset: int, values: dict[str, Any]) -> int:
        for name in self._names:
            length, start = _read_varint(row, offset)
            offset = start + length
            values[name] = row[start:offset].decode()
        return offset


class GroupDecoder:
    """Decodes the rows of one feature group."""

    def __init__(self, group: common_pb2.FeatureGroupSchema):
        self._columns = [(column.name, _FORMAT_BY_TYPE[column.type]) for column in group.columns]
        self._get_layout = functools.lru_cache(_MAX_CACHED_LAYOUTS)(self._build_layout)

    def _build_layout(
        self, column_count: int, bitmaps: bytes
    ) -> tuple[dict[str, FeatureValue], list[_NumberRun | _StringRun]]:
        """Return the columns that are not missing, each with None, and the runs of those that have a value."""
        if column_count > len(self._columns):
            raise KeyError(f"the row has {column_count} columns, and the schema {len(self._columns)}")
        missing_bits = int.from_bytes(bitmaps[: len(bitmaps) // 2], "little")
        absent_bits = missing_bits | int.from_bytes(bitmaps[len(bitmaps) // 2 :], "little")
        columns = list(enumerate(self._columns[:column_count]))
        nulls = dict.fromkeys(name for index, (name, _) in columns if not missing_bits >> index & 1)
        present = [column for index, column in columns if not absent_bits >> index & 1]
        runs = itertools.groupby(present, lambda column: column[1] == "s")
        return nulls, [(_StringRun if is_string else _NumberRun)(list(run)) for is_string, run in runs]

    def decode_row(self, row: bytes) -> dict[str, FeatureValue]:
        """Return the values by column, in schema order. Raises KeyError if the row has unknown columns."""
        header, start = _read_varint(row, 0)
        column_count = header >> 1
        offset = start + 2 * ((column_count + 7) // 8) if header & 1 else start
        nulls, runs = self._get_layout(column_count, row[start:offset])
        values = nulls.copy()
        for run in runs:
            offset = run.decode_values(row, offset, values)
        return values
