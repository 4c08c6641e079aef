"""Tests of answers of earlier releases, which ignore the fields that they do not know."""

from typing import Any

import pytest
from google.protobuf.message import Message

from genpin import GenpinError
from genpin._call import Call
from genpin._operations import Cluster, Operation
from genpin._producer import erase_entities
from genpin.v1 import append_pb2, common_pb2, read_pb2


def require_refusal(operation: Operation[Any], response: Message) -> None:
    """Answer the first call of operation with response, and require UPGRADE_INCOMPLETE."""
    call = next(operation)
    assert isinstance(call, Call)
    call.outcome = response.SerializeToString()
    with pytest.raises(GenpinError) as failure:
        next(operation)
    assert failure.value.reason == "UPGRADE_INCOMPLETE"


def test_search_of_the_default_vector_is_no_answer_for_a_named_one() -> None:
    request = read_pb2.GetContextRequest(documents=read_pb2.DocumentQuery(vector_name="large"))
    require_refusal(Cluster("gateway:7400", 30).read_context(request), read_pb2.GetContextResponse(generation=1))


def test_ignored_extension_of_the_schema_is_refused() -> None:
    require_refusal(Cluster("gateway:7400", 30).add_vector("large", 768, "cosine"), common_pb2.Schema(version=1))


@pytest.mark.parametrize(("format_version", "expected_marker"), [(0, 0), (4, 0), (5, 7)])
def test_erasure_is_repeated_only_if_the_outbox_fences_it(format_version: int, expected_marker: int) -> None:
    cluster = Cluster("gateway:7400", 30)
    operation = erase_entities(cluster, ["ann"])
    call = next(operation)
    for response in (
        read_pb2.Endpoints(outbox_addresses=["outbox-0:7400", "outbox-1:7400"]),
        append_pb2.CreateSourceMarkerResponse(marker=7, format_version=format_version),
    ):
        assert isinstance(call, Call)
        call.outcome = response.SerializeToString()
        call = next(operation)
    assert isinstance(call, Call)
    assert append_pb2.EraseRequest.FromString(call.request).source_marker == expected_marker
    now = call.deadline - 30
    endpoint = call.start(now)
    assert endpoint is not None
    assert (call.wake_time < call.deadline) == bool(expected_marker)
    retried = call.handle_error(endpoint, GenpinError("no leader", "UNAVAILABLE", "NOT_LEADER"), now)
    assert (retried is not None) == bool(expected_marker)
