"""The asyncio client: the methods of the blocking client, as coroutines."""

import asyncio
import dataclasses
from collections.abc import AsyncIterator, Iterable, Mapping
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
        while page := (await self.get_context(walk=walk)).walk:
            for step in page.steps:
                yield step
            if not page.next_page_token:
                return
            walk = dataclasses.replace(walk, page_token=page.next_page_token)


class AsyncClient(BaseClient, _Reader):
    """A client of one cluster, which fails over between its gateways."""

    _grpc_module = grpc.aio

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Close the connections."""
        while self._channels:
            await self._channels.popitem()[1].close()

    async def _run(self, operation: Operation[Result]) -> Result:
        try:
            call = next(operation)
            while True:
                if call.delay_seconds:
                    await asyncio.sleep(call.delay_seconds)
                try:
                    response = await self._start_call(call)
                except grpc.RpcError as error:
                    call = operation.throw(convert_rpc_error(error))
                else:
                    call = operation.send(response)
        except StopIteration as stop:
            result: Result = stop.value
            return result

    async def _read(self, request: read_pb2.GetContextRequest) -> Context:
        return await self._run(self._cluster.read_context(request))

    def session(self) -> "AsyncSession":
        """Return a new session."""
        return AsyncSession(self)

    def snapshot(self) -> "AsyncSnapshot":
        """Return a snapshot, for use in an async with statement."""
        return self.session().snapshot()

    async def open_producer(self, stream: str) -> "AsyncProducer":
        """Become the producer of stream, which fences the previous one."""
        return AsyncProducer(self, await self._run(open_stream(self._cluster, stream)))

    async def extend_schema(
        self, feature_groups: Mapping[str, Mapping[str, str]], *, dimension: int | None = None, metric: str = "cosine"
    ) -> int:
        """Add groups ({group: {column: type}}) and document settings, and return the schema's version."""
        return await self._run(self._cluster.extend_schema(feature_groups, dimension, metric))


class AsyncSession(BaseSession, _Reader):
    """Reads that never go backwards, and that see the receipts passed to observe."""

    def __init__(self, client: AsyncClient):
        self._client, self._state = client, SessionState(client._cluster)

    async def _read(self, request: read_pb2.GetContextRequest) -> Context:
        return await self._client._run(self._state.read_context(request))

    def snapshot(self) -> "AsyncSnapshot":
        """Return a snapshot whose first read is a read of this session."""
        return AsyncSnapshot(self._client, SnapshotState(self._state))


class AsyncSnapshot(_Reader):
    """Reads at the generation of the first one, for the length of its lease. There is nothing to release."""

    def __init__(self, client: AsyncClient, state: SnapshotState):
        self._client, self._state, self._pin_lock = client, state, asyncio.Lock()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        pass

    async def _read(self, request: read_pb2.GetContextRequest) -> Context:
        async with self._pin_lock:
            if not self._state.lease_token:
                return await self._client._run(self._state.read_context(request))
        return await self._client._run(self._state.read_context(request))


class AsyncProducer(BaseProducer):
    """Appends to one stream in order and exactly once. After UnavailableError, repeat the same call."""

    def __init__(self, client: AsyncClient, state: ProducerState):
        self._client, self._state, self._lock = client, state, asyncio.Lock()

    async def append(self, events: Iterable[Event], checkpoint: bytes = b"") -> Receipt:
        """Save events as one transaction, together with the source's position after it."""
        return await self.append_transactions([events], checkpoint)

    async def append_transactions(self, transactions: Iterable[Iterable[Event]], checkpoint: bytes = b"") -> Receipt:
        """Save several transactions in one round trip."""
        async with self._lock:
            return await self._client._run(self._state.append_transactions(transactions, checkpoint))
