"""What reads and appends return."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

from google.protobuf.duration_pb2 import Duration
from google.protobuf.struct_pb2 import Struct

from genpin._document_cache import Body, DocumentCache, Key
from genpin._rows import FeatureValue, GroupDecoder
from genpin._values import decode_struct
from genpin.v1 import common_pb2, read_pb2


# An answer has dozens of nodes, steps and documents. Frozen classes would make a read a tenth slower.
@dataclass
class Node:
    """A node of the graph."""

    id: str
    type: str
    properties: dict[str, Any]


@dataclass
class Step:
    """One edge of a walk with its target. The first edge type is hop 1."""

    hop: int
    source_id: str
    edge_properties: dict[str, Any]
    target: Node


@dataclass
class WalkPage:
    """Steps in depth-first order. start is None if that node does not exist."""

    start: Node | None
    steps: list[Step]
    next_page_token: str


@dataclass
class Document:
    """A search result."""

    id: str
    score: float
    text: str
    labels: dict[str, list[str]]
    properties: dict[str, Any] = field(default_factory=dict)
    owner_id: str = ""
    """Empty for a shared document."""


@dataclass(frozen=True)
class PublicationBlocker:
    """The shard that keeps the published generation behind the outbox, or the stream that lags behind its source."""

    store: str
    shard: int
    cause: str
    stream: str = ""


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
    invalid_document_count: int = 0
    """The documents that are marked as invalid, which the search has skipped."""
    features_by_entity: dict[str, dict[str, dict[str, FeatureValue]]] = field(default_factory=dict)
    """The groups of each entity that has any, unless Features names one plain id."""
    keys: dict[tuple[str, str], str | None] = field(default_factory=dict)
    """The entity id for the name and value of each Key of the read, or None if that does not exist."""
    missing_vector_count: int = 0
    """The documents that it has skipped because they lack the vector, or have changed since that was computed."""


@dataclass(frozen=True)
class Receipt:
    """Proof that transactions are saved. They are visible from `generation` on."""

    generation: int
    session_token: str
    partition: int
    offset: int


def decode_context(
    query: read_pb2.FeatureQuery,
    response: read_pb2.GetContextResponse,
    documents: list[Document],
    decoders: Mapping[str, GroupDecoder],
) -> Context:
    """Convert a response with packed rows. Raises KeyError if decoders lacks one of its groups or columns."""
    features, features_by_entity = _decode_features(query, response, decoders)
    # Iterating over a slice of a repeated field is faster than over the field, which ends with an exception.
    return Context(
        response.generation,
        _decode_seconds(response.staleness) if response.HasField("staleness") else None,
        response.session_token,
        response.lease_token,
        _decode_seconds(response.lease_duration),
        _decode_blocker(response.publication_blocker) if response.HasField("publication_blocker") else None,
        features,
        _decode_walk(response.walk) if response.HasField("walk") else None,
        documents,
        response.invalid_document_count,
        features_by_entity=features_by_entity,
        keys={(key.name, key.value): key.entity_id or None for key in response.keys[:]},
        missing_vector_count=response.missing_vector_count,
    )


_Groups = dict[str, dict[str, FeatureValue]]


def _decode_features(
    query: read_pb2.FeatureQuery, response: read_pb2.GetContextResponse, decoders: Mapping[str, GroupDecoder]
) -> tuple[_Groups, dict[str, _Groups]]:
    """Return Context.features and Context.features_by_entity."""
    if not query.entities:
        return {group.name: decoders[group.name].decode_row(group.packed_row) for group in response.features[:]}, {}
    by_entity: dict[str, _Groups] = {}
    for group in response.features[:]:
        by_entity.setdefault(group.entity_id, {})[group.name] = decoders[group.name].decode_row(group.packed_row)
    names_one_entity = len(query.entities) == 1 and not query.entities[0].HasField("walk_hop")
    return (next(iter(by_entity.values()), {}) if names_one_entity else {}), by_entity


def _decode_seconds(duration: Duration) -> float:
    return (duration.seconds * 1_000_000_000 + duration.nanos) / 1e9


def _decode_blocker(blocker: common_pb2.PublicationBlocker) -> PublicationBlocker:
    store = common_pb2.Store.Name(blocker.store).removeprefix("STORE_").lower()
    return PublicationBlocker(store, blocker.shard, blocker.cause, blocker.stream)


def _decode_node(node: read_pb2.Node) -> Node:
    return Node(node.id, node.type, decode_struct(node.properties))


def _decode_walk(walk: read_pb2.Walk) -> WalkPage:
    steps = [
        Step(step.hop, step.source_id, decode_struct(step.edge_properties), _decode_node(step.target))
        for step in walk.steps[:]
    ]
    return WalkPage(_decode_node(walk.start) if walk.HasField("start") else None, steps, walk.next_page_token)


def decode_documents(response: read_pb2.GetContextResponse, cache: DocumentCache) -> list[Document] | None:
    """Return the documents with their bodies, or None if cache lacks one that the response omits."""
    history_id = response.cache_history_id
    documents = []
    received: list[tuple[Key, Body]] = []
    messages = response.documents[:]
    for message in messages:
        action = message.cache_action
        document_id = message.id
        if action == read_pb2.CACHE_ACTION_LOAD:
            if body := cache.load_body((history_id, document_id, message.written_generation)):
                properties = (
                    decode_struct(Struct.FromString(body.encoded_properties)) if body.encoded_properties else {}
                )
                documents.append(
                    Document(document_id, message.score, body.text, _decode_labels(body.labels), properties)
                )
            continue
        has_properties = message.HasField("properties")
        properties = decode_struct(message.properties) if has_properties else {}
        text = message.text
        labels = message.labels[:]
        documents.append(
            Document(document_id, message.score, text, _decode_labels(labels), properties, message.owner_id)
        )
        if action == read_pb2.CACHE_ACTION_STORE:
            body = Body(text, labels, message.properties.SerializeToString() if has_properties else b"")
            received.append(((history_id, document_id, message.written_generation), body))
    if received:
        cache.store_bodies(received)
    return documents if len(documents) == len(messages) else None


def _decode_labels(labels: list[str]) -> dict[str, list[str]]:
    values_by_name: dict[str, list[str]] = {}
    for label in labels:
        name, _, value = label.partition("=")
        if name in values_by_name:
            values_by_name[name].append(value)
        else:
            values_by_name[name] = [value]
    return values_by_name
