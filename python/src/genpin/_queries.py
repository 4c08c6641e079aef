"""The three parts that a read can ask for."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import timedelta

from genpin._values import list_strings
from genpin.v1 import read_pb2


@dataclass(frozen=True)
class Features:
    """The feature groups of one entity; all of them if groups is empty."""

    entity_id: str
    groups: Sequence[str] = ()


@dataclass(frozen=True)
class Walk:
    """A walk from one node along one edge type per hop. A page_size of 0 means 1,000 steps."""

    start_node_id: str
    edge_types: Sequence[str] = ()
    page_size: int = 0
    page_token: str = ""


@dataclass(frozen=True)
class FromWalk:
    """Filter values taken from a property of the walk's nodes at one hop; hop 0 is the start node."""

    hop: int
    property: str


@dataclass(frozen=True)
class Documents:
    """The exact top k documents. Each filter maps a label name to its accepted values."""

    vector: Collection[float]
    k: int = 20
    filters: Mapping[str, str | Sequence[str] | FromWalk] = field(default_factory=dict)
    omit_text: bool = False


def build_request(
    features: Features | None, walk: Walk | None, documents: Documents | None, max_staleness: float | None
) -> read_pb2.GetContextRequest:
    """Return the request for the given parts, without tokens."""
    request = read_pb2.GetContextRequest()
    if features is not None:
        request.features.CopyFrom(
            read_pb2.FeatureQuery(entity_id=features.entity_id, groups=list_strings(features.groups))
        )
    if walk is not None:
        request.walk.CopyFrom(
            read_pb2.WalkQuery(
                start_node_id=walk.start_node_id,
                edge_types=list_strings(walk.edge_types),
                page_size=walk.page_size,
                page_token=walk.page_token,
            )
        )
    if documents is not None:
        filters = [
            read_pb2.LabelFilter(name=name, from_walk=read_pb2.WalkProperty(hop=values.hop, property=values.property))
            if isinstance(values, FromWalk)
            else read_pb2.LabelFilter(name=name, values=list_strings(values))
            for name, values in documents.filters.items()
        ]
        request.documents.CopyFrom(
            read_pb2.DocumentQuery(
                vector=documents.vector, k=documents.k, filters=filters, omit_text=documents.omit_text
            )
        )
    if max_staleness is not None:
        request.max_staleness.FromTimedelta(timedelta(seconds=max_staleness))
    return request
