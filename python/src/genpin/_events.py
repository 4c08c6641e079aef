"""Constructors of the events that a transaction consists of."""

from collections.abc import Iterable, Mapping
from typing import Any

from genpin._values import encode_struct, is_inexact_integer, list_strings
from genpin.v1 import append_pb2

Event = append_pb2.Event
FeatureValue = float | int | bool | str | None


def put_features(entity_id: str, group: str, values: Mapping[str, FeatureValue]) -> Event:
    """Replace one feature group of an entity. None is null; a column without an entry is missing."""
    exact_values = {name: str(value) if is_inexact_integer(value) else value for name, value in values.items()}
    return Event(
        put_features=append_pb2.PutFeatures(entity_id=entity_id, group=group, values=encode_struct(exact_values))
    )


def delete_features(entity_id: str, group: str) -> Event:
    """Delete one feature group of an entity."""
    return Event(delete_features=append_pb2.DeleteFeatures(entity_id=entity_id, group=group))


def put_node(node_id: str, node_type: str, properties: Mapping[str, Any] | None = None) -> Event:
    """Create or replace a node."""
    return Event(put_node=append_pb2.PutNode(id=node_id, type=node_type, properties=encode_struct(properties)))


def delete_node(node_id: str) -> Event:
    """Delete a node, which hides its edges."""
    return Event(delete_node=append_pb2.DeleteNode(id=node_id))


def put_edge(source_id: str, edge_type: str, target_id: str, properties: Mapping[str, Any] | None = None) -> Event:
    """Create or replace an edge."""
    edge = append_pb2.PutEdge(
        source_id=source_id, type=edge_type, target_id=target_id, properties=encode_struct(properties)
    )
    return Event(put_edge=edge)


def delete_edge(source_id: str, edge_type: str, target_id: str) -> Event:
    """Delete an edge."""
    return Event(delete_edge=append_pb2.DeleteEdge(source_id=source_id, type=edge_type, target_id=target_id))


def put_document(
    document_id: str, text: str, vector: Iterable[float], labels: Mapping[str, str | Iterable[str]] | None = None
) -> Event:
    """Create or replace a document. A label has one value or several."""
    pairs = []
    for name, values in (labels or {}).items():
        if "=" in name:
            raise ValueError(f'label name {name!r} contains "="')
        pairs += [f"{name}={value}" for value in list_strings(values)]
    return Event(put_document=append_pb2.PutDocument(id=document_id, text=text, vector=vector, labels=pairs))


def retract_document(document_id: str) -> Event:
    """Remove a document from all later generations."""
    return Event(retract_document=append_pb2.RetractDocument(id=document_id))
