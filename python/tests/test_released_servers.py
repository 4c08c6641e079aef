"""Tests of answers of release 1f8b8a7, which ignores the fields that it does not know."""

from typing import Any

import pytest
from google.protobuf.message import Message

from genpin import GenpinError
from genpin._call import Call
from genpin._operations import Cluster, Operation
from genpin.v1 import common_pb2, read_pb2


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
