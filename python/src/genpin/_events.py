"""Constructors of the events that a transaction consists of."""

from collections.abc import Iterable, Mapping
from typing import Any

from genpin._errors import new_value_error
from genpin._values import ID, fill_features, fill_properties, fill_vector, format_id, get_text, list_label_values
from genpin.v1 import append_pb2

Event = append_pb2.Event


def put_features(entity_id: ID, group: str, values: Mapping[str, Any]) -> Event:
    """Replace one feature group of an entity. None is null; a column without an entry is missing."""
    event = Event(put_features=append_pb2.PutFeatures(entity_id=format_id("entity_id", entity_id), group=group))
    fill_features(event.put_features.values, values)
    return event


def delete_features(entity_id: ID, group: str) -> Event:
    """Delete one feature group of an entity."""
    return Event(delete_features=append_pb2.DeleteFeatures(entity_id=format_id("entity_id", entity_id), group=group))


def put_node(node_id: ID, node_type: str, properties: Mapping[str, Any] | None = None) -> Event:
    """Create or replace a node."""
    event = Event(put_node=append_pb2.PutNode(id=format_id("node_id", node_id), type=node_type))
    if properties is not None:
        fill_properties(event.put_node.properties, "properties", properties)
    return event


def delete_node(node_id: ID) -> Event:
    """Delete a node, which hides its edges."""
    return Event(delete_node=append_pb2.DeleteNode(id=format_id("node_id", node_id)))


def put_edge(source_id: ID, edge_type: str, target_id: ID, properties: Mapping[str, Any] | None = None) -> Event:
    """Create or replace an edge."""
    edge = append_pb2.PutEdge(
        source_id=format_id("source_id", source_id), type=edge_type, target_id=format_id("target_id", target_id)
    )
    if properties is not None:
        fill_properties(edge.properties, "properties", properties)
    return Event(put_edge=edge)


def delete_edge(source_id: ID, edge_type: str, target_id: ID) -> Event:
    """Delete an edge."""
    edge = append_pb2.DeleteEdge(
        source_id=format_id("source_id", source_id), type=edge_type, target_id=format_id("target_id", target_id)
    )
    return Event(delete_edge=edge)


def put_document(document_id: ID, text: str, vector: Iterable[float], labels: Mapping[str, Any] | None = None) -> Event:
    """Create or replace a document. A label has one value or several."""
    document = append_pb2.PutDocument(id=format_id("document_id", document_id), text=text)
    fill_vector(document.vector, "vector", vector)
    for name, values in (labels or {}).items():
        if not isinstance(name, str):
            raise new_value_error("labels", name, "expected names that are strings")
        if "=" in name:
            raise new_value_error("labels", name, 'a label name must not contain "="')
        document.labels.extend(f"{get_text(name)}={value}" for value in list_label_values(f"labels.{name}", values))
    return Event(put_document=document)


def retract_document(document_id: ID) -> Event:
    """Remove a document from all later generations."""
    return Event(retract_document=append_pb2.RetractDocument(id=format_id("document_id", document_id)))
