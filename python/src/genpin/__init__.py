"""Client of genpin: features, a graph walk and documents from one published generation."""

from genpin._asynchronous import AsyncClient, AsyncProducer, AsyncSession, AsyncSnapshot
from genpin._errors import (
    GenpinError,
    InvalidArgumentError,
    LeaseExpiredError,
    OverloadedError,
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
    put_document,
    put_edge,
    put_features,
    put_node,
    retract_document,
)
from genpin._queries import Documents, Features, FromWalk, Walk
from genpin._results import Context, Document, Node, PublicationBlocker, Receipt, Step, WalkPage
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
    "InvalidArgumentError",
    "LeaseExpiredError",
    "Node",
    "OverloadedError",
    "Producer",
    "PublicationBlocker",
    "Receipt",
    "Session",
    "Snapshot",
    "StalenessExceededError",
    "Step",
    "StoreUnavailableError",
    "StreamFencedError",
    "UnavailableError",
    "Walk",
    "WalkPage",
    "delete_edge",
    "delete_features",
    "delete_node",
    "put_document",
    "put_edge",
    "put_features",
    "put_node",
    "retract_document",
]
