"""Client of genpin: features, a graph walk and documents from one published generation."""

from genpin._asynchronous import AsyncClient, AsyncProducer, AsyncSession, AsyncSnapshot
from genpin._errors import (
    GenpinError,
    InvalidArgumentError,
    InvalidItemError,
    LeaseExpiredError,
    OverloadedError,
    SourceLaggingError,
    StalenessExceededError,
    StoreUnavailableError,
    StreamFencedError,
    UnavailableError,
)
from genpin._events import (
    Event,
    delete_edge,
    delete_features,
    delete_node,
    mark_invalid,
    put_document,
    put_edge,
    put_features,
    put_node,
    retract_document,
)
from genpin._predicates import FromWalk, Label, Predicate, Property
from genpin._queries import Documents, Features, Hop, Walk
from genpin._results import Context, Document, Node, PublicationBlocker, Receipt, Step, WalkPage
from genpin._sources import WriteSet
from genpin._synchronous import Client, Producer, Session, Snapshot

__all__ = [
    "AsyncClient",
    "AsyncProducer",
    "AsyncSession",
    "AsyncSnapshot",
    "Client",
    "Context",
    "Document",
    "Documents",
    "Event",
    "Features",
    "FromWalk",
    "GenpinError",
    "Hop",
    "InvalidArgumentError",
    "InvalidItemError",
    "Label",
    "LeaseExpiredError",
    "Node",
    "OverloadedError",
    "Predicate",
    "Producer",
    "Property",
    "PublicationBlocker",
    "Receipt",
    "Session",
    "Snapshot",
    "SourceLaggingError",
    "StalenessExceededError",
    "Step",
    "StoreUnavailableError",
    "StreamFencedError",
    "UnavailableError",
    "Walk",
    "WalkPage",
    "WriteSet",
    "delete_edge",
    "delete_features",
    "delete_node",
    "mark_invalid",
    "put_document",
    "put_edge",
    "put_features",
    "put_node",
    "retract_document",
]
