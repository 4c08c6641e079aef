"""Conditions on the properties of edges, nodes and documents."""

from collections.abc import Iterable
from dataclasses import dataclass
from datetime import date
from typing import Any, Literal, NoReturn

from genpin._errors import new_value_error
from genpin._values import convert_scalar, list_label_values, list_operands
from genpin.v1 import read_pb2

_TYPE_BY_NAME = {
    "text": read_pb2.VALUE_TYPE_TEXT,
    "number": read_pb2.VALUE_TYPE_NUMBER,
    "time": read_pb2.VALUE_TYPE_TIME,
}


@dataclass(frozen=True)
class FromWalk:
    """Filter values taken from a property of the walk's nodes at one hop; hop 0 is the start node."""

    hop: int
    property: str


@dataclass(frozen=True)
class Predicate:
    """A condition, which comes from comparing a Property or a Label. Combine conditions with &, | and ~."""

    message: read_pb2.Predicate

    # A chain such as a & b & c becomes one list, so that its length does not count towards the limit of nesting.
    def __and__(self, other: "Predicate") -> "Predicate":
        operands = [operand for side in self._pair_with(other) for operand in side.all_of or [side]]
        return Predicate(read_pb2.Predicate(all_of=operands))

    def __or__(self, other: "Predicate") -> "Predicate":
        operands = [operand for side in self._pair_with(other) for operand in side.any_of or [side]]
        return Predicate(read_pb2.Predicate(any_of=operands))

    def __invert__(self) -> "Predicate":
        return Predicate(read_pb2.Predicate(none_of=[self.message]))

    def __bool__(self) -> NoReturn:
        # Otherwise "a and b" and "1 < x < 3" would silently drop one condition.
        raise TypeError("a Predicate has no truth value: use &, | and ~, with each comparison in parentheses")

    def _pair_with(self, other: object) -> tuple[read_pb2.Predicate, read_pb2.Predicate]:
        return self.message, get_message("operand", other)


def get_message(field: str, predicate: object) -> read_pb2.Predicate:
    """Return the message of a Predicate, and refuse anything else."""
    if not isinstance(predicate, Predicate):
        raise new_value_error(field, predicate, 'expected a Predicate, such as (Property("status") == "active")')
    return predicate.message


def _infer_type(field: str, value: Any) -> str:
    scalar = convert_scalar(field, value)
    if scalar is None:
        raise new_value_error(field, value, "a comparison with None never holds; use ~Property(name).exists()")
    if isinstance(value, date) or getattr(getattr(value, "dtype", None), "kind", "") == "M":
        return "time"
    return "text" if isinstance(scalar, str | bool) else "number"


class _Subject:
    """What Property and Label share: equality with one value, with any of several, or with those of a FromWalk."""

    # Otherwise a NumPy scalar on the left is converted first, and a float32 no longer counts as its shortest decimal.
    __array_ufunc__ = None

    def __eq__(self, value: object) -> Predicate:  # type: ignore[override]
        return self._compare(read_pb2.OPERATOR_EQUAL, value)

    def __ne__(self, value: object) -> Predicate:  # type: ignore[override]
        return ~self._compare(read_pb2.OPERATOR_EQUAL, value)

    def is_in(self, values: Iterable[Any] | FromWalk) -> Predicate:
        """Hold for any of values. It never holds if there are none."""
        return self._compare(read_pb2.OPERATOR_EQUAL, values)

    def _compare(self, operator: read_pb2.Operator, operand: object) -> Predicate:
        raise NotImplementedError


def _build_comparison(comparison: read_pb2.Predicate, field: str, operand: object) -> Predicate:
    if isinstance(operand, FromWalk):
        comparison.from_walk.hop = operand.hop
        comparison.from_walk.property = operand.property
    else:
        comparison.values.extend(list_label_values(field, operand))
    return Predicate(comparison)


class Label(_Subject):
    """A label of a document. It supports ==, != and is_in."""

    def __init__(self, name: str) -> None:
        self._name = name

    def _compare(self, operator: read_pb2.Operator, operand: object) -> Predicate:
        return _build_comparison(read_pb2.Predicate(label=self._name, operator=operator), self._name, operand)


class Property(_Subject):
    """A property of an edge, a node or a document. Comparing it gives a Predicate.

    The other side decides whether numbers, times or texts are compared, unless compare_as does. A range with a FromWalk
    needs compare_as.
    """

    def __init__(self, name: str, compare_as: Literal["text", "number", "time"] | None = None) -> None:
        if compare_as is not None and compare_as not in _TYPE_BY_NAME:
            raise new_value_error("compare_as", compare_as, 'expected "text", "number" or "time"')
        self._name = name
        self._compare_as = compare_as

    def __lt__(self, value: object) -> Predicate:
        return self._compare(read_pb2.OPERATOR_LESS_THAN, value)

    def __le__(self, value: object) -> Predicate:
        return self._compare(read_pb2.OPERATOR_AT_MOST, value)

    def __gt__(self, value: object) -> Predicate:
        return self._compare(read_pb2.OPERATOR_GREATER_THAN, value)

    def __ge__(self, value: object) -> Predicate:
        return self._compare(read_pb2.OPERATOR_AT_LEAST, value)

    def exists(self) -> Predicate:
        """Hold if the property is present and not None."""
        return Predicate(read_pb2.Predicate(property=self._name, operator=read_pb2.OPERATOR_EXISTS))

    def _compare(self, operator: read_pb2.Operator, operand: object) -> Predicate:
        type_names: set[str] = set()
        if not isinstance(operand, FromWalk):
            operand = list_operands(operand)
            type_names = {_infer_type(self._name, value) for value in operand}
        elif self._compare_as is None and operator != read_pb2.OPERATOR_EQUAL:
            raise new_value_error(self._name, operand, 'a range with a FromWalk needs a type, as in compare_as="time"')
        if self._compare_as is None and len(type_names) > 1:
            raise new_value_error(self._name, operand, "expected values of one type, or compare_as")
        inferred_type = type_names.pop() if type_names else "text"
        value_type = _TYPE_BY_NAME[self._compare_as or inferred_type]
        comparison = read_pb2.Predicate(property=self._name, operator=operator, type=value_type)
        return _build_comparison(comparison, self._name, operand)
