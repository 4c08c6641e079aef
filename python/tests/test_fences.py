"""Tests of the fields that keep a delayed attempt from undoing a later call."""

from typing import Any

from google.protobuf.message import Message

from genpin import GenpinError
from genpin._call import Call
from genpin._operations import Cluster, Operation
from genpin._producer import erase_entities
from genpin.v1 import append_pb2, common_pb2, read_pb2


def get_request_after(operation: Operation[Any], *outcomes: Message | GenpinError) -> bytes:
    """End the first calls of operation with outcomes, and return the request of the next one."""
    call = next(operation)
    for outcome in outcomes:
        assert isinstance(call, Call)
        call.outcome = outcome if isinstance(outcome, GenpinError) else outcome.SerializeToString()
        call = next(operation)
    assert isinstance(call, Call)
    return call.request


def test_recall_names_the_generation_of_the_schema_that_was_read() -> None:
    current = common_pb2.Schema(documents=common_pb2.DocumentSchema(dimension=2), change_generations=[3, 8])
    request = get_request_after(Cluster("gateway:7400", 30).set_recall(0.5, ""), current)
    assert common_pb2.Schema.FromString(request).base_generation == 8


def test_stale_erasure_is_repeated_with_a_new_marker() -> None:
    request = get_request_after(
        erase_entities(Cluster("gateway:7400", 30), ["ann"]),
        read_pb2.Endpoints(outbox_addresses=["outbox:7400"]),
        append_pb2.CreateSourceMarkerResponse(marker=7, format_version=5),
        GenpinError("source_marker is 7", "ABORTED", "STALE_REQUEST"),
        append_pb2.CreateSourceMarkerResponse(marker=9, format_version=5),
    )
    assert append_pb2.EraseRequest.FromString(request) == append_pb2.EraseRequest(entity_ids=["ann"], source_marker=9)
