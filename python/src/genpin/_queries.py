"""The three parts that a read can ask for."""

from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass, field
from datetime import timedelta
from typing import Any

from google.protobuf.duration_pb2 import Duration

from genpin._errors import new_value_error
from genpin._predicates import FromWalk, Predicate, get_message
from genpin._values import ID, convert_seconds, fill_vector, format_id, format_owner_id, list_label_values, list_strings
from genpin.v1 import read_pb2

_DEFAULT_K = 20


@dataclass(frozen=True)
class Key:
    """The entity that one value of a unique key names, such as Key("phone", "+15550100")."""

    name: str
    value: ID


@dataclass(frozen=True)
class AtHop:
    """The nodes at one hop of the read's walk. 0 is the start node."""

    hop: int


Entity = ID | Key | AtHop


@dataclass(frozen=True)
class Features:
    """The feature groups of one entity or several; all groups if groups is empty.

    The answer for one id or Key is in Context.features. That for any but a plain id is in Context.features_by_entity.
    """

    entity_id: Entity | list[Entity]
    groups: Sequence[str] = ()


@dataclass(frozen=True)
class Hop:
    """A hop along edge_type that keeps only the steps whose edge and target node match.

    With reverse, it follows the edges from target to source. edge_type must then be in reversible_edge_types.
    """

    edge_type: str
    edge: Predicate | None = None
    node: Predicate | None = None
    reverse: bool = False


@dataclass(frozen=True)
class Walk:
    """A walk from one node along one edge type or Hop per hop. A page_size of 0 means 1,000 steps."""

    start_node_id: ID | Key
    edge_types: Sequence[str | Hop] = ()
    page_size: int = 0
    page_token: str = ""


@dataclass(frozen=True)
class Documents:
    """The top k documents that match where and every filter.

    A filter maps a label name to a value, several values or a FromWalk. vector_name selects a named vector, and
    owner_id adds that entity's own documents. With ids instead of vector, those documents are fetched.
    The search is exact unless the vector has a recall in the schema and exact is False. text searches by keywords,
    alone or fused with vector.
    """

    vector: Collection[float] = ()
    k: int = _DEFAULT_K
    filters: Mapping[str, Any] = field(default_factory=dict)
    omit_text: bool = False
    where: Predicate | None = None
    vector_name: str = ""
    owner_id: Entity | None = None
    ids: Collection[ID] | None = None
    exact: bool = False
    text: str = ""


def build_request(
    features: Features | None, walk: Walk | None, documents: Documents | None, max_staleness: float | None
) -> read_pb2.GetContextRequest:
    """Return the request for the given parts, without tokens."""
    request = read_pb2.GetContextRequest()
    if features is not None:
        feature_query = request.features
        _fill_entities(feature_query, features.entity_id)
        feature_query.packed = True
        if len(features.groups):
            feature_query.groups.extend(list_strings(features.groups))
    if walk is not None:
        walk_query = request.walk
        if isinstance(walk.start_node_id, Key):
            walk_query.start_key.CopyFrom(_convert_key(walk.start_node_id))
        else:
            walk_query.start_node_id = format_id("walk.start_node_id", walk.start_node_id)
        _fill_hops(walk_query, [walk.edge_types] if isinstance(walk.edge_types, str | Hop) else walk.edge_types)
        walk_query.page_size = walk.page_size
        walk_query.page_token = walk.page_token
    if documents is not None:
        _fill_document_query(request.documents, documents)
    if max_staleness is not None:
        request.max_staleness.CopyFrom(Duration() if max_staleness == 0 else convert_max_staleness(max_staleness))
    return request


def convert_max_staleness(seconds: float) -> Duration:
    """Return a positive number of seconds as a Duration."""
    duration = Duration()
    duration.FromTimedelta(timedelta(seconds=convert_seconds("max_staleness", seconds)))
    return duration


def _convert_key(key: Key) -> read_pb2.UniqueKey:
    return read_pb2.UniqueKey(name=key.name, value=format_id("Key.value", key.value))


def _fill_entities(query: read_pb2.FeatureQuery, entities: Entity | list[Entity]) -> None:
    if not isinstance(entities, list | Key | AtHop):
        query.entity_id = format_id("features.entity_id", entities)
        return
    for entity in entities if isinstance(entities, list) else [entities]:
        if isinstance(entity, Key):
            query.entities.add(key=_convert_key(entity))
        elif isinstance(entity, AtHop):
            query.entities.add(walk_hop=entity.hop)
        else:
            query.entities.add(id=format_id("features.entity_id", entity))


def _fill_hops(query: read_pb2.WalkQuery, hops: Sequence[str | Hop]) -> None:
    for number, hop in enumerate(hops, 1):
        if not isinstance(hop, Hop):
            query.edge_types.append(hop)
            continue
        query.edge_types.append(hop.edge_type)
        if hop.reverse:
            query.reverse_hops.append(number)
        edge = None if hop.edge is None else get_message("Hop.edge", hop.edge)
        node = None if hop.node is None else get_message("Hop.node", hop.node)
        if edge is not None or node is not None:
            query.filters.add(hop=number, edge=edge, node=node)


def _fill_document_query(query: read_pb2.DocumentQuery, documents: Documents) -> None:
    if documents.ids is None or documents.k != _DEFAULT_K:
        query.k = documents.k
    if documents.ids is not None:
        if isinstance(documents.ids, str) or len(documents.ids) == 0:
            raise new_value_error("documents.ids", documents.ids, "expected a collection of at least one id")
        query.ids.extend(format_id("documents.ids", document_id) for document_id in documents.ids)
    if documents.vector_name:
        query.vector_name = documents.vector_name
    if isinstance(documents.owner_id, Key):
        query.owner.key.CopyFrom(_convert_key(documents.owner_id))
    elif isinstance(documents.owner_id, AtHop):
        query.owner.walk_hop = documents.owner_id.hop
    elif documents.owner_id is not None:
        query.owner_id = format_owner_id(documents.owner_id)
    query.omit_text = documents.omit_text
    if documents.text:
        query.text = documents.text
    if documents.exact:
        query.exact = True
    fill_vector(query.vector, "documents.vector", documents.vector)
    if documents.where is not None:
        query.predicate.CopyFrom(get_message("documents.where", documents.where))
    for name, values in documents.filters.items():
        if isinstance(values, FromWalk):
            query.filters.add(name=name, from_walk=read_pb2.WalkProperty(hop=values.hop, property=values.property))
        else:
            query.filters.add(name=name, values=list_label_values(f"documents.filters.{name}", values))
