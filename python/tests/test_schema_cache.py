"""Tests of the client's copies of the schema."""

import pytest

from genpin._call import Call
from genpin._frames import READ_METHOD
from genpin._operations import Cluster, Operation, Wait
from genpin._results import Context
from genpin.v1 import common_pb2, read_pb2


def read_column_names(cluster: Cluster, history_id: int, column_name: str, schema_generation: int = 0) -> list[str]:
    """Read a row of history_id from a gateway whose schema has only column_name."""
    group = read_pb2.FeatureGroup(
        name="account", packed_row=b"\x02\x01", history_id=history_id, schema_generation=schema_generation
    )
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


def test_rows_are_decoded_with_the_schema_of_their_generation() -> None:
    cluster = Cluster("gateway:7400", 30)
    assert read_column_names(cluster, 2, "is_cancelled", schema_generation=5) == ["is_cancelled"]
    assert read_column_names(cluster, 2, "is_premium", schema_generation=3) == ["is_premium"]
    assert read_column_names(cluster, 2, "is_premium", schema_generation=5) == ["is_cancelled"]


def test_schema_request_has_the_schema_generation_and_history_of_the_response() -> None:
    operation = Cluster("gateway:7400", 30).read_context(read_pb2.GetContextRequest())
    read_call = next(operation)
    assert isinstance(read_call, Call)
    group = read_pb2.FeatureGroup(name="account", history_id=4, schema_generation=5)
    read_call.outcome = read_pb2.GetContextResponse(generation=9, features=[group]).SerializeToString()
    schema_call = next(operation)
    assert isinstance(schema_call, Call)
    expected = common_pb2.GetSchemaRequest(generation=5, history_id=4)
    assert common_pb2.GetSchemaRequest.FromString(schema_call.request) == expected


def start_packed_read(cluster: Cluster) -> tuple[Operation[Context], Call | Wait]:
    """Return a read that has received a packed row, and its next step."""
    operation = cluster.read_context(read_pb2.GetContextRequest())
    read_call = next(operation)
    assert isinstance(read_call, Call)
    group = read_pb2.FeatureGroup(name="account", packed_row=b"\x02\x01", history_id=4, schema_generation=5)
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
