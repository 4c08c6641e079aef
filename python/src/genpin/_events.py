"""Constructors of the events that a transaction consists of."""

import hashlib
from collections.abc import Iterable, Mapping
from typing import Any

from genpin._errors import new_value_error
from genpin._values import (
    ID,
    fill_features,
    fill_properties,
    fill_vector,
    format_id,
    format_owner_id,
    get_text,
    list_label_values,
)
from genpin.v1 import append_pb2, common_pb2

Event = append_pb2.Event

_MAX_ID_BYTES = 1024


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


def put_key(name: str, value: ID, entity_id: ID) -> Event:
    """Make value of the unique key name stand for an entity, instead of any other."""
    key = append_pb2.PutKey(name=name, value=format_id("value", value), entity_id=format_id("entity_id", entity_id))
    return Event(put_key=key)


def delete_key(name: str, value: ID) -> Event:
    """Delete one value of a unique key."""
    return Event(delete_key=append_pb2.DeleteKey(name=name, value=format_id("value", value)))


def erase_entity(entity_id: ID) -> Event:
    """Delete an entity's features, node, edges in both directions, unique keys and own documents."""
    return Event(erase_entity=append_pb2.EraseEntity(id=format_id("entity_id", entity_id)))


def put_document(
    document_id: ID,
    text: str,
    vector: Iterable[float] | None = None,
    labels: Mapping[str, Any] | None = None,
    properties: Mapping[str, Any] | None = None,
    *,
    owner_id: ID | None = None,
) -> Event:
    """Create or replace a document, with its default vector unless that is None. A label has one value or several.

    A document with an owner_id is returned only to the reads that name that owner.
    """
    document = append_pb2.PutDocument(id=format_id("document_id", document_id), text=text)
    if vector is not None:
        fill_vector(document.vector, "vector", vector)
        if not document.vector:
            raise new_value_error("vector", vector, "expected at least one component, or None")
    for name, values in (labels or {}).items():
        if not isinstance(name, str):
            raise new_value_error("labels", name, "expected names that are strings")
        if "=" in name:
            raise new_value_error("labels", name, 'a label name must not contain "="')
        document.labels.extend(f"{get_text(name)}={value}" for value in list_label_values(f"labels.{name}", values))
    if properties:
        fill_properties(document.properties, "properties", properties)
    if owner_id is None:
        return Event(put_document_with_properties=document) if properties else Event(put_document=document)
    return Event(put_own_document=append_pb2.PutOwnDocument(owner_id=format_owner_id(owner_id), document=document))


def retract_document(document_id: ID, *, owner_id: ID | None = None) -> Event:
    """Remove a document from all later generations, which hides its named vectors."""
    formatted_id = format_id("document_id", document_id)
    if owner_id is None:
        return Event(retract_document=append_pb2.RetractDocument(id=formatted_id))
    retraction = append_pb2.RetractOwnDocument(owner_id=format_owner_id(owner_id), id=formatted_id)
    return Event(retract_own_document=retraction)


def put_vector(
    document_id: ID,
    name: str,
    vector: Iterable[float],
    *,
    text: str | None = None,
    text_sha256: str | None = None,
    owner_id: ID | None = None,
) -> Event:
    """Create or replace a named vector. Searches use it only while the document has the text it was computed from.

    Pass either that text, or text_sha256, the hexadecimal digest of its UTF-8.
    """
    if (text is None) == (text_sha256 is None):
        raise new_value_error("text", text, "expected exactly one of text and text_sha256")
    put = append_pb2.PutVector(id=format_id("document_id", document_id), owner_id=format_owner_id(owner_id), name=name)
    put.text_sha256 = (text_sha256 or "") if text is None else hashlib.sha256(text.encode()).hexdigest()
    fill_vector(put.vector, "vector", vector)
    return Event(put_vector=put)


def delete_vector(document_id: ID, name: str, *, owner_id: ID | None = None) -> Event:
    """Delete a named vector of a document."""
    formatted_id = format_id("document_id", document_id)
    return Event(delete_vector=append_pb2.DeleteVector(id=formatted_id, owner_id=format_owner_id(owner_id), name=name))


def mark_invalid(put: Event, cause: str, row: str = "", column: str = "") -> Event:
    """Replace the item that put would write with a mark, so that the reads which need it raise InvalidItemError.

    Only the key of put is used, as in mark_invalid(put_node("phone-1", "device"), "the price is NaN").
    The mark of a put_key also keeps its entity_id, so that the erasure of that entity deletes it.
    """
    mark = append_pb2.MarkInvalid(row=row, column=column, cause=cause)
    item = mark.item
    match put.WhichOneof("change"):
        case "put_features":
            mark.store = common_pb2.STORE_FEATURE
            item.id = put.put_features.entity_id
            item.group = put.put_features.group
        case "put_node":
            mark.store = common_pb2.STORE_GRAPH
            item.id = put.put_node.id
            item.node_type = put.put_node.type
        case "put_edge":
            mark.store = common_pb2.STORE_GRAPH
            item.id = put.put_edge.source_id
            item.edge_type = put.put_edge.type
            item.target_id = put.put_edge.target_id
        case "put_key":
            mark.store = common_pb2.STORE_GRAPH
            item.id = put.put_key.value
            item.key_name = put.put_key.name
            if len(put.put_key.entity_id.encode()) <= _MAX_ID_BYTES:
                item.target_id = put.put_key.entity_id
        case "put_document" | "put_document_with_properties":
            mark.store = common_pb2.STORE_DOCUMENT
            item.id = put.put_document.id or put.put_document_with_properties.id
        case "put_own_document":
            mark.store = common_pb2.STORE_DOCUMENT
            item.id = put.put_own_document.document.id
            item.owner_id = put.put_own_document.owner_id
        case "put_vector":
            mark.store = common_pb2.STORE_DOCUMENT
            item.id = put.put_vector.id
            item.owner_id = put.put_vector.owner_id
            item.vector_name = put.put_vector.name
        case other:
            raise new_value_error("put", other, "expected put_features or another put")
    return Event(mark_invalid=mark)
