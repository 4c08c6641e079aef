"""The declarations of a stream that follows a source."""

from collections.abc import Sequence
from dataclasses import dataclass
from datetime import timedelta

from genpin._values import convert_seconds, list_strings
from genpin.v1 import append_pb2

# The highest max_source_lag, which never fails a read.
_MAX_SOURCE_LAG_SECONDS = timedelta(days=365).total_seconds()


@dataclass(frozen=True)
class WriteSet:
    """The data that a stream writes. Declaring it makes reads depend on the stream before its first write."""

    feature_groups: Sequence[str] = ()
    edge_types: Sequence[str] = ()
    nodes: bool = False
    documents: bool = False
    unique_keys: Sequence[str] = ()


def build_open_request(
    stream: str, follows_source: bool, max_source_lag: float | None, write_set: WriteSet | None
) -> append_pb2.OpenStreamRequest:
    """Return the request that opens stream, without a request_id."""
    request = append_pb2.OpenStreamRequest(stream=stream, follows_source=follows_source)
    if max_source_lag is not None:
        seconds = min(convert_seconds("max_source_lag", max_source_lag), _MAX_SOURCE_LAG_SECONDS)
        request.max_source_lag.FromTimedelta(timedelta(seconds=seconds))
    if write_set is not None:
        request.write_set.SetInParent()
        request.write_set.feature_groups.extend(list_strings(write_set.feature_groups))
        request.write_set.edge_types.extend(list_strings(write_set.edge_types))
        request.write_set.unique_keys.extend(list_strings(write_set.unique_keys))
        request.write_set.nodes = write_set.nodes
        request.write_set.documents = write_set.documents
    return request
