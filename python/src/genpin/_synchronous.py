"""The blocking client. Its classes are safe to share between threads."""

import contextlib
import dataclasses
import threading
import time
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import wait
from typing import Self

from genpin._call import Call
from genpin._dialer import Dialer
from genpin._drivers import PollDriver, ThreadDriver
from genpin._errors import new_closed_error
from genpin._events import Event
from genpin._facade import BaseClient, BaseProducer, BaseSession, BaseSnapshot
from genpin._fork import STATE_LOCK
from genpin._operations import Operation, Result, SessionState, SnapshotState
from genpin._producer import ProducerState, create_source_marker, delete_stream, erase_entities, open_stream
from genpin._queries import Documents, Features, Walk, build_request
from genpin._results import Context, Receipt, Step
from genpin._sources import WriteSet, build_open_request
from genpin._values import ID
from genpin.v1 import read_pb2


class _Drivers:
    """One call at a time runs in its caller's thread, which is the fastest for it. Concurrent ones share a thread."""

    def __init__(self, dialer: Dialer):
        self._dialer = dialer
        self._idle_drivers = [PollDriver(dialer)]
        """Empty while a call runs in its caller's thread."""
        self._shared_driver: ThreadDriver | None = None
        self._is_closed = False

    def __del__(self) -> None:
        if self._shared_driver is not None:
            self._shared_driver.stop()

    def list_drivers(self) -> list[PollDriver]:
        return self._idle_drivers + ([self._shared_driver] if self._shared_driver else [])

    def run_call(self, call: Call) -> None:
        try:
            driver = self._idle_drivers.pop()
        except IndexError:
            (self._shared_driver or self._start_shared_driver()).run_call(call)
            return
        try:
            driver.run_call(call)
        except BaseException:  # a KeyboardInterrupt can leave a frame half sent
            driver.close_sockets()
            driver = PollDriver(self._dialer)
            raise
        finally:
            self._idle_drivers.append(driver)
            if self._is_closed:
                self.close()

    def _start_shared_driver(self) -> ThreadDriver:
        with STATE_LOCK:
            if self._is_closed:
                raise new_closed_error()
            if self._shared_driver is None:
                self._shared_driver = ThreadDriver(self._dialer)
            return self._shared_driver

    def close(self) -> None:
        with STATE_LOCK:
            self._is_closed = True
            if self._shared_driver is not None:
                self._shared_driver.stop()
        with contextlib.suppress(IndexError):
            self._idle_drivers.pop().close_sockets()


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
        reader = self
        while page := reader.get_context(walk=walk).walk:
            yield from page.steps
            if not page.next_page_token:
                return
            walk = dataclasses.replace(walk, page_token=page.next_page_token)
            reader = self._get_page_reader()

    def _get_page_reader(self) -> "_Reader":
        """Return the reader of a walk's later pages."""
        return self


class Client(BaseClient, _Reader):
    """A client of one cluster, which fails over between its gateways."""

    def _reset_connections(self) -> None:
        self._drivers = _Drivers(self._dialer)

    def _list_drivers(self) -> Iterable[PollDriver]:
        return self._drivers.list_drivers()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Close the connections. Calls in progress can fail."""
        self._drop_inherited_connections()
        with STATE_LOCK:
            drivers = self._drivers
            self._reset_connections()
        drivers.close()

    def _run(self, operation: Operation[Result]) -> Result:
        try:
            while True:
                step = next(operation)
                if isinstance(step, Call):
                    self._drop_inherited_connections()
                    self._drivers.run_call(step)
                else:
                    wait([step.future], min(step.deadline - time.monotonic(), threading.TIMEOUT_MAX))
        except StopIteration as stop:
            result: Result = stop.value
            return result
        finally:
            operation.close()

    def _read(self, request: read_pb2.GetContextRequest) -> Context:
        return self._run(self._cluster.read_context(request))

    def session(self, token: str = "") -> "Session":
        """Return a new session, or continue that of token."""
        return Session(self, token)

    def snapshot(self, lease_token: str = "") -> "Snapshot":
        """Return a snapshot, for use in a with statement. With lease_token, it has that lease's generation."""
        return Snapshot(self, SnapshotState(SessionState(self._cluster), lease_token))

    def open_producer(
        self,
        stream: str,
        *,
        follows_source: bool = False,
        max_source_lag: float | None = None,
        write_set: WriteSet | None = None,
    ) -> "Producer":
        """Become the producer of stream, which fences the previous one.

        With follows_source, a read that uses the stream's data includes the stream's lag in its staleness. Without
        max_staleness, it raises SourceLaggingError while that lag is unknown or above max_source_lag, which is 5
        seconds until it is set. math.inf never fails a read. write_set replaces the record of the stream's data.
        """
        request = build_open_request(stream, follows_source, max_source_lag, write_set)
        return Producer(self, self._run(open_stream(self._cluster, request)))

    def delete_stream(self, stream: str) -> None:
        """Remove stream, which fences its producer. Its events stay."""
        self._run(delete_stream(self._cluster, stream))

    def erase(self, *entity_ids: ID) -> Receipt:
        """Delete the features, nodes, edges in both directions, unique keys and own documents of entities."""
        return self._run(erase_entities(self._cluster, entity_ids))

    def create_source_marker(self) -> int:
        """Return a marker for report_source_progress. Read the source's position after this call."""
        return self._run(create_source_marker(self._cluster, self._cluster.get_deadline()))

    def extend_schema(
        self,
        feature_groups: Mapping[str, Mapping[str, str]],
        *,
        dimension: int | None = None,
        metric: str = "cosine",
        edge_types: Sequence[str] = (),
        labels: Sequence[str] = (),
        unique_keys: Sequence[str] = (),
        reversible_edge_types: Sequence[str] = (),
    ) -> int:
        """Add groups ({group: {column: type}}) and document settings, and return the schema's version.

        Once any edge_types or labels are declared, a read that uses another one is refused.
        """
        return self._run(
            self._cluster.extend_schema(
                feature_groups, dimension, metric, edge_types, labels, unique_keys, reversible_edge_types
            )
        )

    def add_vector(self, name: str, dimension: int, metric: str = "cosine") -> int:
        """Add a named vector to the schema, and return the schema's version."""
        return self._run(self._cluster.add_vector(name, dimension, metric))

    def add_keywords(self) -> int:
        """Make the cluster index the texts of documents, for Documents.text. Return the schema's version."""
        return self._run(self._cluster.add_keywords())

    def set_recall(self, recall: float, vector_name: str = "") -> int:
        """Make the searches of a vector approximate, or exact again with a recall of 1. Return the schema's version."""
        return self._run(self._cluster.set_recall(recall, vector_name))

    def drop_from_schema(
        self,
        *,
        groups: Sequence[str] = (),
        columns: Mapping[str, Sequence[str]] | None = None,
        vectors: Sequence[str] = (),
        default_vector: bool = False,
    ) -> int:
        """Hide groups, columns ({group: [column]}) and vectors from all later reads, and return the schema's version.

        This cannot be undone, and their names cannot be used again.
        """
        return self._run(self._cluster.drop_from_schema(groups, columns or {}, vectors, default_vector))


class Session(BaseSession, _Reader):
    """Reads that never go backwards, and that see the receipts passed to observe."""

    def __init__(self, client: Client, token: str = ""):
        self._client = client
        self._state = SessionState(client._cluster, token)

    def _read(self, request: read_pb2.GetContextRequest) -> Context:
        return self._client._run(self._state.read_context(request))

    def _get_page_reader(self) -> _Reader:
        return self._client  # the session may advance between pages

    def snapshot(self) -> "Snapshot":
        """Return a snapshot whose first read is a read of this session."""
        return Snapshot(self._client, SnapshotState(self._state))


class Snapshot(BaseSnapshot, _Reader):
    """Reads at the generation of the first one, for the length of its lease. There is nothing to release."""

    def __init__(self, client: Client, state: SnapshotState):
        self._client = client
        self._state = state

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        pass

    def _read(self, request: read_pb2.GetContextRequest) -> Context:
        return self._client._run(self._state.read_context(request))


class Producer(BaseProducer):
    """Appends to one stream in order and exactly once. After UnavailableError, repeat the same call."""

    def __init__(self, client: Client, state: ProducerState):
        self._client = client
        self._state = state

    def append(self, events: Iterable[Event], checkpoint: bytes = b"") -> Receipt:
        """Save events as one transaction, together with the source's position after it."""
        return self.append_transactions([events], checkpoint)

    def append_transactions(self, transactions: Iterable[Iterable[Event]], checkpoint: bytes = b"") -> Receipt:
        """Save several transactions in one round trip."""
        return self._client._run(self._state.append_transactions(transactions, checkpoint))

    def stage(self, events: Iterable[Event]) -> None:
        """Save one part of a transaction of any size. It stays invisible until commit."""
        self._client._run(self._state.stage(events))

    def commit(self, checkpoint: bytes = b"") -> Receipt:
        """Make the staged parts visible together, and save the source's position after them."""
        return self._client._run(self._state.commit(checkpoint))

    def report_source_progress(self, marker: int) -> None:
        """State that the stream holds all that its source had committed when create_source_marker returned marker."""
        self._client._run(self._state.report_source_progress(marker))

    def set_source_status(self, text: str) -> None:
        """Tell operators and readers why the stream lags behind its source; "" removes the text."""
        self._client._run(self._state.set_source_status(text))
