"""What reads and appends return."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from genpin._events import FeatureValue
from genpin._values import decode_struct, decode_value
from genpin.v1 import common_pb2, read_pb2

ColumnTypes = Mapping[str, Mapping[str, int]]
"""Group name to column name to ColumnType."""

_FLOAT_TYPES = (common_pb2.COLUMN_TYPE_FLOAT32, common_pb2.COLUMN_TYPE_FLOAT64)


@dataclass(frozen=True)
class Node:
    """A node of the graph."""

    id: str
    type: str
    properties: dict[str, Any]


@dataclass(frozen=True)
class Step:
    """One edge of a walk with its target. The first edge type is hop 1."""

    hop: int
    source_id: str
    edge_properties: dict[str, Any]
    target: Node


@dataclass(frozen=True)
class WalkPage:
    """Steps in depth-first order. start is None if that node does not exist."""

    start: Node | None
    steps: list[Step]
    next_page_token: str


@dataclass(frozen=True)
class Document:
    """A search result."""

    id: str
    score: float
    text: str
    labels: dict[str, list[str]]


@dataclass(frozen=True)
class PublicationBlocker:
    """The shard that keeps the published generation behind the outbox."""

    store: str
    shard: int
    cause: str


@dataclass(frozen=True)
class Context:
    """An answer whose parts all come from `generation`. Durations are in seconds."""

    generation: int
    staleness: float | None
    session_token: str
    lease_token: str
    lease_duration: float
    publication_blocker: PublicationBlocker | None
    features: dict[str, dict[str, FeatureValue]]
    walk: WalkPage | None
    documents: list[Document]


@dataclass(frozen=True)
class Receipt:
    """Proof that transactions are saved. They are visible from `generation` on."""

    generation: int
    session_token: str
    partition: int
    offset: int


def decode_context(response: read_pb2.GetContextResponse, column_types: ColumnTypes) -> Context:
    """Convert a response. Raises KeyError if column_types lacks one of its groups or columns."""
    blocker = None
    if response.HasField("publication_blocker"):
        store = common_pb2.Store.Name(response.publication_blocker.store).removeprefix("STORE_").lower()
        blocker = PublicationBlocker(store, response.publication_blocker.shard, response.publication_blocker.cause)
    return Context(
        generation=response.generation,
        staleness=response.staleness.ToNanoseconds() / 1e9 if response.HasField("staleness") else None,
        session_token=response.session_token,
        lease_token=response.lease_token,
        lease_duration=response.lease_duration.ToNanoseconds() / 1e9,
        publication_blocker=blocker,
        features={group.name: _decode_group(group, column_types[group.name]) for group in response.features},
        walk=_decode_walk(response.walk) if response.HasField("walk") else None,
        documents=[_decode_document(document) for document in response.documents],
    )


def _decode_group(group: read_pb2.FeatureGroup, types: Mapping[str, int]) -> dict[str, FeatureValue]:
    values: dict[str, FeatureValue] = {}
    for name, encoded in group.values.fields.items():
        column_type, number = types[name], encoded.number_value
        # Any other kind of value has the number 0, so most floats need no test of the kind.
        if column_type in _FLOAT_TYPES:
            values[name] = number if number or encoded.HasField("number_value") else None
            continue
        value = decode_value(encoded)
        values[name] = int(value) if value is not None and column_type == common_pb2.COLUMN_TYPE_INT64 else value
    return values


def _decode_node(node: read_pb2.Node) -> Node:
    return Node(node.id, node.type, decode_struct(node.properties))


def _decode_walk(walk: read_pb2.Walk) -> WalkPage:
    steps = [
        Step(step.hop, step.source_id, decode_struct(step.edge_properties), _decode_node(step.target))
        for step in walk.steps
    ]
    return WalkPage(_decode_node(walk.start) if walk.HasField("start") else None, steps, walk.next_page_token)


def _decode_document(document: read_pb2.Document) -> Document:
    labels: dict[str, list[str]] = {}
    for label in document.labels:
        name, _, value = label.partition("=")
        labels.setdefault(name, []).append(value)
    return Document(document.id, document.score, document.text, labels)
