"""Tests of the client's copies of the schema."""

import pytest

from genpin._call import Call
from genpin._frames import READ_METHOD
from genpin._operations import Cluster, Operation, Wait
from genpin._results import Context
from genpin.v1 import common_pb2, read_pb2


def read_column_names(cluster: Cluster, history_id: int, column_name: str, term: int = 0) -> list[str]:
    """Read a row of history_id from a gateway whose schema has only column_name."""
    group = read_pb2.FeatureGroup(name="account", packed_row=b"\x02\x01", history_id=history_id, term=term)
    schema = common_pb2.Schema()
    schema.feature_groups.add(name="account").columns.add(name=column_name, type=common_pb2.COLUMN_TYPE_BOOL)
    operation = cluster.read_context(read_pb2.GetContextRequest())
    with pytest.raises(StopIteration) as end:
        while isinstance(call := next(operation), Call):
            response = read_pb2.GetContextResponse(features=[group]) if call.method == READ_METHOD else schema
            call.outcome = response.SerializeToString()
    return list(end.value.value.features["account"])


def test_rows_are_decoded_with_the_schema_of_their_history() -> None:
    cluster = Cluster("gateway:7400", 30)
    assert read_column_names(cluster, 2, "is_cancelled") == ["is_cancelled"]
    assert read_column_names(cluster, 4, "is_premium") == ["is_premium"]
    assert read_column_names(cluster, 2, "is_premium") == ["is_cancelled"]


def test_rows_are_decoded_with_the_schema_of_their_term() -> None:
    cluster = Cluster("gateway:7400", 30)
    assert read_column_names(cluster, 2, "is_cancelled", term=5) == ["is_cancelled"]
    assert read_column_names(cluster, 2, "is_premium", term=3) == ["is_premium"]
    assert read_column_names(cluster, 2, "is_premium", term=5) == ["is_cancelled"]


def test_unpublished_schema_is_fetched_only_for_later_rows_with_unverified_columns() -> None:
    cluster = Cluster("gateway:7400", 30)

    def read_row(name: str, column_count: int, generation: int, last_column: str, limit: int) -> tuple[str, bool]:
        """Return the name of the row's last column, and whether the read has fetched the schema."""
        packed_row = bytes([column_count << 1, *[1] * column_count])
        group = read_pb2.FeatureGroup(name=name, packed_row=packed_row, written_generation=generation)
        columns = [common_pb2.Column(name=each, type=common_pb2.COLUMN_TYPE_BOOL) for each in ("is_new", last_column)]
        schema = common_pb2.Schema(max_written_generation=limit)
        for group_name in dict.fromkeys(["usage", "account", "plan", name]):
            schema.feature_groups.add(name=group_name, columns=columns)
        operation = cluster.read_context(read_pb2.GetContextRequest())
        has_fetched = False
        with pytest.raises(StopIteration) as end:
            while isinstance(call := next(operation), Call):
                has_fetched = call.method != READ_METHOD
                response = schema if has_fetched else read_pb2.GetContextResponse(features=[group])
                call.outcome = response.SerializeToString()
        return list(end.value.value.features[name])[-1], has_fetched

    assert read_row("usage", 1, 9, "is_discarded", 10) == ("is_new", True)
    assert read_row("account", 1, 10, "is_discarded", 10) == ("is_new", False)
    assert read_row("usage", 1, 11, "is_premium", 11) == ("is_new", False)
    assert read_row("usage", 2, 12, "is_premium", 12) == ("is_premium", True)
    assert read_row("account", 2, 13, "is_premium", 13) == ("is_premium", True)
    assert read_row("usage", 2, 14, "is_premium", 14) == ("is_premium", False)
    assert read_row("plan", 1, 15, "is_premium", 0) == ("is_new", True)
    assert read_row("plan", 2, 16, "is_premium", 0) == ("is_premium", False)

    # The columns of a schema without a limit stay verified after one with a limit has replaced it.
    assert read_row("added", 1, 17, "is_premium", 17) == ("is_new", True)
    assert read_row("plan", 2, 18, "is_premium", 18) == ("is_premium", False)
    assert read_row("added", 2, 18, "is_premium", 18) == ("is_premium", True)


def test_schema_request_has_the_generation_history_and_term_of_the_response() -> None:
    operation = Cluster("gateway:7400", 30).read_context(read_pb2.GetContextRequest())
    read_call = next(operation)
    assert isinstance(read_call, Call)
    group = read_pb2.FeatureGroup(name="account", history_id=4, term=5)
    read_call.outcome = read_pb2.GetContextResponse(generation=9, features=[group]).SerializeToString()
    schema_call = next(operation)
    assert isinstance(schema_call, Call)
    expected = common_pb2.GetSchemaRequest(generation=9, history_id=4, term=5)
    assert common_pb2.GetSchemaRequest.FromString(schema_call.request) == expected


def start_packed_read(cluster: Cluster) -> tuple[Operation[Context], Call | Wait]:
    """Return a read that has received a packed row, and its next step."""
    operation = cluster.read_context(read_pb2.GetContextRequest())
    read_call = next(operation)
    assert isinstance(read_call, Call)
    group = read_pb2.FeatureGroup(name="account", packed_row=b"\x02\x01", history_id=4, term=5)
    read_call.outcome = read_pb2.GetContextResponse(features=[group]).SerializeToString()
    return operation, next(operation)


def test_read_does_not_wait_for_the_schema_fetch_of_another() -> None:
    cluster = Cluster("gateway:7400", 30)
    reads = [start_packed_read(cluster) for _ in range(2)]
    schema = common_pb2.Schema()
    schema.feature_groups.add(name="account").columns.add(name="is_premium", type=common_pb2.COLUMN_TYPE_BOOL)
    for operation, schema_call in reversed(reads):
        assert isinstance(schema_call, Call)
        schema_call.outcome = schema.SerializeToString()
        with pytest.raises(StopIteration) as end:
            next(operation)
        assert list(end.value.value.features["account"]) == ["is_premium"]
