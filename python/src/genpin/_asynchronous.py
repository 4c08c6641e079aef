"""The asyncio client: the methods of the blocking client, as coroutines. Several event loops can share it."""

import asyncio
import dataclasses
import time
from collections.abc import AsyncIterator, Iterable, Mapping, Sequence
from typing import Self

from genpin._call import Call
from genpin._drivers import LoopDriver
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


class _Reader:
    async def _read(self, request: read_pb2.GetContextRequest) -> Context:
        raise NotImplementedError

    async def get_context(
        self,
        *,
        features: Features | None = None,
        walk: Walk | None = None,
        documents: Documents | None = None,
        max_staleness: float | None = None,
    ) -> Context:
        """Read the given parts from one generation. max_staleness, in seconds, permits an older one."""
        return await self._read(build_request(features, walk, documents, max_staleness))

    async def iterate_walk(self, walk: Walk) -> AsyncIterator[Step]:
        """Yield every step of walk; all pages come from the generation of the first."""
        reader = self
        while page := (await reader.get_context(walk=walk)).walk:
            for step in page.steps:
                yield step
            if not page.next_page_token:
                return
            walk = dataclasses.replace(walk, page_token=page.next_page_token)
            reader = self._get_page_reader()

    def _get_page_reader(self) -> "_Reader":
        """Return the reader of a walk's later pages."""
        return self


class AsyncClient(BaseClient, _Reader):
    """A client of one cluster, which fails over between its gateways. On Windows it needs a SelectorEventLoop."""

    def _reset_connections(self) -> None:
        self._driver_by_loop: dict[asyncio.AbstractEventLoop, LoopDriver] = {}

    def _list_drivers(self) -> Iterable[LoopDriver]:
        return self._driver_by_loop.values()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close the connections of every event loop, and fail the calls in progress."""
        self._drop_inherited_connections()
        with STATE_LOCK:
            driver_by_loop = self._driver_by_loop
            self._reset_connections()
        for loop, driver in driver_by_loop.items():
            if loop is asyncio.get_running_loop():
                driver.multiplexer.close()
                continue
            try:
                loop.call_soon_threadsafe(driver.multiplexer.close)
            except RuntimeError:  # the loop is closed
                driver.close_sockets()

    def _get_driver(self) -> LoopDriver:
        self._drop_inherited_connections()
        loop = asyncio.get_running_loop()
        driver = self._driver_by_loop.get(loop)
        if driver is None:
            driver = LoopDriver(self._dialer, loop)
            with STATE_LOCK:
                for closed_loop in [other for other in self._driver_by_loop if other.is_closed()]:
                    self._driver_by_loop.pop(closed_loop).close_sockets()
                self._driver_by_loop[loop] = driver
        return driver

    async def _run(self, operation: Operation[Result]) -> Result:
        try:
            while True:
                step = next(operation)
                if isinstance(step, Call):
                    await self._get_driver().run_call(step)
                else:
                    await asyncio.wait([asyncio.wrap_future(step.future)], timeout=step.deadline - time.monotonic())
        except StopIteration as stop:
            result: Result = stop.value
            return result
        finally:
            operation.close()

    async def _read(self, request: read_pb2.GetContextRequest) -> Context:
        return await self._run(self._cluster.read_context(request))

    def session(self, token: str = "") -> "AsyncSession":
        """Return a new session, or continue that of token."""
        return AsyncSession(self, token)

    def snapshot(self, lease_token: str = "") -> "AsyncSnapshot":
        """Return a snapshot, for use in an async with statement. With lease_token, it has that lease's generation."""
        return AsyncSnapshot(self, SnapshotState(SessionState(self._cluster), lease_token))

    async def open_producer(
        self,
        stream: str,
        *,
        follows_source: bool = False,
        max_source_lag: float | None = None,
        write_set: WriteSet | None = None,
    ) -> "AsyncProducer":
        """Become the producer of stream, which fences the previous one.

        With follows_source, a read that uses the stream's data includes the stream's lag in its staleness. Without
        max_staleness, it raises SourceLaggingError while that lag is unknown or above max_source_lag, which is 5
        seconds until it is set. math.inf never fails a read. write_set replaces the record of the stream's data.
        """
        request = build_open_request(stream, follows_source, max_source_lag, write_set)
        return AsyncProducer(self, await self._run(open_stream(self._cluster, request)))

    async def delete_stream(self, stream: str) -> None:
        """Remove stream, which fences its producer. Its events stay."""
        await self._run(delete_stream(self._cluster, stream))

    async def erase(self, *entity_ids: ID) -> Receipt:
        """Delete the features, nodes, edges in both directions, unique keys and own documents of entities."""
        return await self._run(erase_entities(self._cluster, entity_ids))

    async def create_source_marker(self) -> int:
        """Return a marker for report_source_progress. Read the source's position after this call."""
        return await self._run(create_source_marker(self._cluster, self._cluster.get_deadline()))

    async def extend_schema(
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
        return await self._run(
            self._cluster.extend_schema(
                feature_groups, dimension, metric, edge_types, labels, unique_keys, reversible_edge_types
            )
        )

    async def add_vector(self, name: str, dimension: int, metric: str = "cosine") -> int:
        """Add a named vector to the schema, and return the schema's version."""
        return await self._run(self._cluster.add_vector(name, dimension, metric))

    async def add_keywords(self) -> int:
        """Make the cluster index the texts of documents, for Documents.text. Return the schema's version."""
        return await self._run(self._cluster.add_keywords())

    async def set_recall(self, recall: float, vector_name: str = "") -> int:
        """Make the searches of a vector approximate, or exact again with a recall of 1. Return the schema's version."""
        return await self._run(self._cluster.set_recall(recall, vector_name))

    async def drop_from_schema(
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
        return await self._run(self._cluster.drop_from_schema(groups, columns or {}, vectors, default_vector))


class AsyncSession(BaseSession, _Reader):
    """Reads that never go backwards, and that see the receipts passed to observe."""

    def __init__(self, client: AsyncClient, token: str = ""):
        self._client = client
        self._state = SessionState(client._cluster, token)

    async def _read(self, request: read_pb2.GetContextRequest) -> Context:
        return await self._client._run(self._state.read_context(request))

    def _get_page_reader(self) -> _Reader:
        return self._client  # the session may advance between pages

    def snapshot(self) -> "AsyncSnapshot":
        """Return a snapshot whose first read is a read of this session."""
        return AsyncSnapshot(self._client, SnapshotState(self._state))


class AsyncSnapshot(BaseSnapshot, _Reader):
    """Reads at the generation of the first one, for the length of its lease. There is nothing to release."""

    def __init__(self, client: AsyncClient, state: SnapshotState):
        self._client = client
        self._state = state

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        pass

    async def _read(self, request: read_pb2.GetContextRequest) -> Context:
        return await self._client._run(self._state.read_context(request))


class AsyncProducer(BaseProducer):
    """Appends to one stream in order and exactly once. After UnavailableError, repeat the same call."""

    def __init__(self, client: AsyncClient, state: ProducerState):
        self._client = client
        self._state = state

    async def append(self, events: Iterable[Event], checkpoint: bytes = b"") -> Receipt:
        """Save events as one transaction, together with the source's position after it."""
        return await self.append_transactions([events], checkpoint)

    async def append_transactions(self, transactions: Iterable[Iterable[Event]], checkpoint: bytes = b"") -> Receipt:
        """Save several transactions in one round trip."""
        return await self._client._run(self._state.append_transactions(transactions, checkpoint))

    async def stage(self, events: Iterable[Event]) -> None:
        """Save one part of a transaction of any size. It stays invisible until commit."""
        await self._client._run(self._state.stage(events))

    async def commit(self, checkpoint: bytes = b"") -> Receipt:
        """Make the staged parts visible together, and save the source's position after them."""
        return await self._client._run(self._state.commit(checkpoint))

    async def report_source_progress(self, marker: int) -> None:
        """State that the stream holds all that its source had committed when create_source_marker returned marker."""
        await self._client._run(self._state.report_source_progress(marker))

    async def set_source_status(self, text: str) -> None:
        """Tell operators and readers why the stream lags behind its source; "" removes the text."""
        await self._client._run(self._state.set_source_status(text))
