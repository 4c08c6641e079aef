"""The blocking client. Its classes are safe to share between threads."""

import dataclasses
import threading
import time
from collections.abc import Iterable, Iterator, Mapping
from typing import Self

import grpc

from genpin._errors import convert_rpc_error
from genpin._events import Event
from genpin._facade import BaseClient, BaseProducer, BaseSession
from genpin._operations import Operation, ProducerState, Result, SessionState, SnapshotState, open_stream
from genpin._queries import Documents, Features, Walk, build_request
from genpin._results import Context, Receipt, Step
from genpin.v1 import read_pb2


class _Reader:
    def _read(self, request: read_pb2.GetContextRequest) -> Context:
        raise NotImplementedError

    def get_context(
        self,
        *,
        features: Features | None = None,
        walk: Walk | None = None,
        documents: Documents | None = None,
        max_staleness: float | None = None,
    ) -> Context:
        """Read the given parts from one generation. max_staleness, in seconds, permits an older one."""
        return self._read(build_request(features, walk, documents, max_staleness))

    def iterate_walk(self, walk: Walk) -> Iterator[Step]:
        """Yield every step of walk; all pages come from the generation of the first."""
        while page := self.get_context(walk=walk).walk:
            yield from page.steps
            if not page.next_page_token:
                return
            walk = dataclasses.replace(walk, page_token=page.next_page_token)


class Client(BaseClient, _Reader):
    """A client of one cluster, which fails over between its gateways."""

    _grpc_module = grpc

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the connections."""
        while self._channels:
            self._channels.popitem()[1].close()

    def _run(self, operation: Operation[Result]) -> Result:
        try:
            call = next(operation)
            while True:
                if call.delay_seconds:
                    time.sleep(call.delay_seconds)
                try:
                    response = self._start_call(call)
                except grpc.RpcError as error:
                    call = operation.throw(convert_rpc_error(error))
                else:
                    call = operation.send(response)
        except StopIteration as stop:
            result: Result = stop.value
            return result

    def _read(self, request: read_pb2.GetContextRequest) -> Context:
        return self._run(self._cluster.read_context(request))

    def session(self) -> "Session":
        """Return a new session."""
        return Session(self)

    def snapshot(self) -> "Snapshot":
        """Return a snapshot, for use in a with statement."""
        return self.session().snapshot()

    def open_producer(self, stream: str) -> "Producer":
        """Become the producer of stream, which fences the previous one."""
        return Producer(self, self._run(open_stream(self._cluster, stream)))

    def extend_schema(
        self, feature_groups: Mapping[str, Mapping[str, str]], *, dimension: int | None = None, metric: str = "cosine"
    ) -> int:
        """Add groups ({group: {column: type}}) and document settings, and return the schema's version."""
        return self._run(self._cluster.extend_schema(feature_groups, dimension, metric))


class Session(BaseSession, _Reader):
    """Reads that never go backwards, and that see the receipts passed to observe."""

    def __init__(self, client: Client):
        self._client, self._state = client, SessionState(client._cluster)

    def _read(self, request: read_pb2.GetContextRequest) -> Context:
        return self._client._run(self._state.read_context(request))

    def snapshot(self) -> "Snapshot":
        """Return a snapshot whose first read is a read of this session."""
        return Snapshot(self._client, SnapshotState(self._state))


class Snapshot(_Reader):
    """Reads at the generation of the first one, for the length of its lease. There is nothing to release."""

    def __init__(self, client: Client, state: SnapshotState):
        self._client, self._state, self._pin_lock = client, state, threading.Lock()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        pass

    def _read(self, request: read_pb2.GetContextRequest) -> Context:
        with self._pin_lock:
            if not self._state.lease_token:
                return self._client._run(self._state.read_context(request))
        return self._client._run(self._state.read_context(request))


class Producer(BaseProducer):
    """Appends to one stream in order and exactly once. After UnavailableError, repeat the same call."""

    def __init__(self, client: Client, state: ProducerState):
        self._client, self._state, self._lock = client, state, threading.Lock()

    def append(self, events: Iterable[Event], checkpoint: bytes = b"") -> Receipt:
        """Save events as one transaction, together with the source's position after it."""
        return self.append_transactions([events], checkpoint)

    def append_transactions(self, transactions: Iterable[Iterable[Event]], checkpoint: bytes = b"") -> Receipt:
        """Save several transactions in one round trip."""
        with self._lock:
            return self._client._run(self._state.append_transactions(transactions, checkpoint))
