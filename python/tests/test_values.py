"""Tests of the conversion of values. The expected numbers are those of the Go tests."""

import enum
import json
import math
import random
import struct
import urllib.request
import uuid
from datetime import date, datetime, timedelta, timezone
from decimal import Decimal
from fractions import Fraction
from pathlib import Path
from typing import Any

import numpy as np
import pytest

import genpin

NUMBERS = json.loads((Path(__file__).parents[2] / "internal/values/valuestest/numbers.json").read_text())
COLUMNS = {"single": "float32", "double": "float64", "integer": "int64", "flag": "bool", "text": "string"}


def save_and_read(client: genpin.Client, events: list[genpin.Event], **parts: Any) -> genpin.Context:
    session = client.session()
    session.observe(client.open_producer("values").append(events))
    return session.get_context(**parts)


def convert_features(client: genpin.Client, values: dict[str, Any], group: str = "exact") -> dict[str, Any]:
    events = [genpin.put_features("values", group, values)]
    return save_and_read(client, events, features=genpin.Features("values", [group])).features[group]


@pytest.mark.parametrize("number", NUMBERS, ids=lambda number: number["id"])
def test_numbers_have_the_expected_forms(client: genpin.Client, number: dict[str, Any]) -> None:
    client.extend_schema({"exact": COLUMNS})
    for text in number["texts"]:
        value = Decimal(text)
        assert genpin.delete_node(value).delete_node.id == number["id"]
        document = genpin.put_document(number["id"], "", [1] * 6, {"number": value})
        assert list(document.put_document.labels) == [f"number={number['label']}"]
        if number["is_float64"]:
            assert genpin.put_document(number["id"], "", [1] * 6, {"number": float(text)}) == document
        else:
            with pytest.raises(genpin.InvalidArgumentError, match=r"properties\.a\.b"):
                genpin.put_node("n", "t", {"a": {"b": [value]}})
    property_value = value if number["is_float64"] else number["property"]
    context = save_and_read(
        client,
        [document, genpin.put_node("number", "t", {"number": property_value})],
        walk=genpin.Walk("number"),
        documents=genpin.Documents([1] * 6, filters={"number": genpin.FromWalk(0, "number")}),
    )
    assert [found.id for found in context.documents] == [number["id"]]
    for column, is_exact in [("single", number["is_float32"]), ("double", number["is_float64"])]:
        if is_exact:
            assert Decimal(repr(convert_features(client, {column: value})[column])) == value
        else:
            with pytest.raises(genpin.InvalidArgumentError, match=rf"values\.{column}"):
                convert_features(client, {column: value})


def test_large_integer_in_a_float32_is_kept_or_refused(client: genpin.Client) -> None:
    client.extend_schema({"exact": COLUMNS})
    for integer in [2**24 + 2, 123_456_792, 2**31, -(2**40), 2**53 - 2**29]:
        value = np.float32(integer)
        features = convert_features(client, {"integer": value, "double": np.array(value), "single": value})
        assert features == {"integer": integer, "double": integer, "single": float(str(value))}
    with pytest.raises(genpin.InvalidArgumentError, match=r"values\.integer"):
        convert_features(client, {"integer": np.float32(2**53)})


def test_numpy_values_and_times_are_kept(client: genpin.Client) -> None:
    client.extend_schema({"exact": COLUMNS})
    values = {"single": np.float32(0.1), "double": np.float16(0.5), "integer": np.int64(2**63 - 1), "flag": np.True_}
    expected = {"single": 0.1, "double": 0.5, "integer": 2**63 - 1, "flag": True}
    assert convert_features(client, values) == expected
    assert convert_features(client, {"integer": Decimal("5.00"), "double": np.array(7)}) == {"integer": 5, "double": 7}
    for value, text in [
        (datetime(2030, 1, 2, 3, 4, 50, tzinfo=timezone(timedelta(hours=2))), "2030-01-02 01:04:50+00"),
        (datetime(2030, 1, 2, microsecond=120_000), "2030-01-02 00:00:00.12"),
        (np.datetime64("2030-01-02T03:04:05.000006000"), "2030-01-02 03:04:05.000006"),
        (np.datetime64("2030-01-02"), "2030-01-02"),
        (date(2030, 1, 2), "2030-01-02"),
        (uuid.UUID(int=1), "00000000-0000-0000-0000-000000000001"),
        (np.str_("é"), "é"),
    ]:
        assert convert_features(client, {"text": value}) == {"text": text}
    vector = np.arange(6, dtype=np.float32)
    events = [
        genpin.put_node(np.int32(77), "t", {"matrix": np.array([[0.1, 2]], dtype=np.float32), "empty": [[], {}]}),
        genpin.put_document("numpy", "", vector, {"size": np.array([1, 2]), "is_new": True}),
    ]
    query = genpin.Documents(vector, k=np.int64(1), filters={"size": np.uint8(2), "is_new": np.True_})
    context = save_and_read(client, events, walk=genpin.Walk("77"), documents=query)
    assert context.walk == genpin.WalkPage(genpin.Node("77", "t", {"matrix": [[0.1, 2]], "empty": [[], {}]}), [], "")
    assert context.documents[0].labels == {"size": ["1", "2"], "is_new": ["true"]}


@pytest.mark.parametrize(
    ("column", "value"),
    [
        ("single", np.int64(2**24 + 1)),
        ("double", 2**53 + 1),
        ("double", 1234567890123456800),
        ("double", Decimal("NaN")),
        ("double", math.inf),
        ("double", np.float32("nan")),
        ("double", Fraction(1, 3)),
        ("double", np.array([1.0, 2.0])),
        ("integer", np.uint64(2**63)),
        ("integer", Decimal("1.5")),
        ("integer", datetime(2030, 1, 2)),
        ("integer", np.timedelta64(1, "ns")),
        ("text", np.datetime64("2030-01-02T03:04:05.000000001")),
        ("text", np.datetime64("NaT", "us")),
        ("text", b"bytes"),
        ("text", "\ud800"),
    ],
)
def test_refusal_names_the_column(client: genpin.Client, column: str, value: object) -> None:
    client.extend_schema({"exact": COLUMNS})
    with pytest.raises(genpin.InvalidArgumentError) as failure:
        convert_features(client, {column: value})
    assert failure.value.field is not None and failure.value.field.endswith(f"values.{column}")


@pytest.mark.parametrize("number", [0, 1, 3, 8])
def test_integer_flag_is_its_value(number: int) -> None:
    flag = enum.IntFlag("Access", ["READ", "WRITE"])(number)
    assert genpin.put_node("n", "t", {"a": flag, "b": [flag]}) == genpin.put_node(
        "n", "t", {"a": number, "b": [number]}
    )
    assert genpin.put_document("d", "", [1], {"a": flag}) == genpin.put_document("d", "", [1], {"a": number})


@pytest.mark.parametrize("number", [0, 1])
def test_other_flag_is_refused(number: int) -> None:
    flag = enum.Flag("Access", ["READ", "WRITE"])(number)
    with pytest.raises(genpin.InvalidArgumentError, match=r"properties\.a .*expected a string"):
        genpin.put_node("n", "t", {"a": flag})


def test_string_enum_is_its_value() -> None:
    class Plan(str, enum.Enum):  # noqa: UP042 - StrEnum is formatted as its value
        GOLD = "gold"

    document = genpin.put_document(Plan.GOLD, "", [1], {Plan.GOLD: Plan.GOLD, "plans": [Plan.GOLD]})
    assert document == genpin.put_document("gold", "", [1], {"gold": "gold", "plans": ["gold"]})


@pytest.mark.parametrize("number", [2**60, 1234567890123456800, Decimal(1234567890123456800)])
def test_inexact_property_is_a_value_error(number: int | Decimal) -> None:
    with pytest.raises(ValueError, match=r"properties\.imei"):
        genpin.put_node("n", "device", {"imei": number})


def test_rows_with_gaps_and_new_columns_are_decoded(client: genpin.Client) -> None:
    generator = random.Random(1)
    samples = {"float32": 0.3, "float64": 1 / 3, "int64": -(2**63), "bool": False, "string": "é" * 100}
    columns: dict[str, str] = {}
    for _ in range(20):
        columns |= {f"c{len(columns) + index}": generator.choice(list(samples)) for index in range(5)}
        client.extend_schema({"growing": columns})
        values = {
            name: None if generator.random() < 0.2 else samples[kind]
            for name, kind in columns.items()
            if generator.random() < 0.8
        }
        assert convert_features(client, values, "growing") == values


def test_float32_is_read_as_over_http(cluster: dict[str, Any], client: genpin.Client) -> None:
    generator = random.Random(1)
    bit_patterns = [sign << 31 | exponent << 23 for sign in (0, 1) for exponent in range(255)]
    bit_patterns += [1, 0x7F7FFFFF, *(generator.randrange(0x7F800000) for _ in range(10_000))]
    numbers = struct.unpack(f"{len(bit_patterns)}f", struct.pack(f"{len(bit_patterns)}I", *bit_patterns))
    values = {f"f{index}": number for index, number in enumerate(numbers)}
    client.extend_schema({"floats": dict.fromkeys(values, "float32")})
    actual = convert_features(client, values, "floats")
    request = json.dumps({"features": {"entity_id": "values", "groups": ["floats"]}}).encode()
    with urllib.request.urlopen(f"http://{cluster['gateway_http_addresses'][0]}/v1/context", request) as response:
        assert actual == json.load(response, parse_int=float)["features"][0]["values"]
