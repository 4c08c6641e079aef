"""The client's logic without I/O, shared by the synchronous and the asyncio client.

An operation is a generator that yields each Call to make, and receives its response or its GenpinError.
"""

import random
import secrets
import threading
import time
from collections.abc import Generator, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

from google.protobuf.message import Message

from genpin._errors import GenpinError, InvalidArgumentError, OverloadedError, StoreUnavailableError, UnavailableError
from genpin._events import Event
from genpin._results import ColumnTypes, Context, Receipt, decode_context
from genpin._values import list_strings
from genpin.v1 import append_pb2, common_pb2, read_pb2

Result = TypeVar("Result")
Response = TypeVar("Response", bound=Message)

# An endpoint that has an alternative gets this long at first, and twice as long after each timeout.
FIRST_ATTEMPT_SECONDS = 1.0
# A gateway ends a waiting read with one of these reasons shortly before the attempt's timeout, after this share of it.
WAIT_REASONS = ("GENERATION_NOT_PUBLISHED", "STORE_LAGGING", "STORE_UNAVAILABLE")
MIN_WAIT_SHARE = 0.8
AVOIDANCE_SECONDS = 5.0
RETRY_DELAY_SECONDS = 0.02


@dataclass(frozen=True)
class Call:
    """One unary call, to be made after delay_seconds."""

    address: str
    method: str
    request: Message
    response_type: type[Message]
    timeout_seconds: float
    delay_seconds: float


Operation = Generator[Call, Any, Result]


def _is_retryable(error: GenpinError, method: str) -> bool:
    """Return whether another endpoint can succeed where a call of method failed with error."""
    if isinstance(error, OverloadedError):
        return not method.startswith("ReadService")
    return isinstance(error, UnavailableError) and not isinstance(error, StoreUnavailableError)


class EndpointPool:
    """Servers that can replace each other. One that failed is avoided for a few seconds."""

    def __init__(self, addresses: Iterable[str]):
        self.addresses = list(addresses)
        self._avoided_until = dict.fromkeys(self.addresses, 0.0)

    def pick_address(self, preferred: str = "") -> str:
        """Return preferred if it is usable, else any usable address, else the one that failed longest ago."""
        now = time.monotonic()
        usable = [address for address in self.addresses if self._avoided_until[address] <= now]
        if preferred in usable:
            return preferred
        return random.choice(usable) if usable else min(self.addresses, key=self._avoided_until.__getitem__)

    def call_with_failover(
        self, method: str, request: Message, response_type: type[Response], deadline: float, preferred: str = ""
    ) -> Operation[Response]:
        """Repeat an idempotent call until it succeeds, fails permanently, or the monotonic deadline passes."""
        attempt_seconds = FIRST_ATTEMPT_SECONDS if len(self.addresses) > 1 else float("inf")
        delay_seconds, attempt_count = 0.0, 0
        while True:
            attempt_count += 1
            address = self.pick_address(preferred)
            start_time = time.monotonic() + delay_seconds
            timeout_seconds = max(min(attempt_seconds, deadline - start_time), 0.001)
            try:
                response: Response = yield Call(
                    address, f"/genpin.v1.{method}", request, response_type, timeout_seconds, delay_seconds
                )
                return response
            except GenpinError as error:
                now = time.monotonic()
                if deadline - now < 2 * RETRY_DELAY_SECONDS:
                    raise
                has_waited = error.reason in WAIT_REASONS and now - start_time >= MIN_WAIT_SHARE * timeout_seconds
                if has_waited and timeout_seconds == attempt_seconds:  # only the attempt has expired, not the call
                    attempt_seconds, delay_seconds = 2 * attempt_seconds, 0.0
                    continue
                if not _is_retryable(error, method):
                    raise
                attempt_seconds *= 2 if error.code == "DEADLINE_EXCEEDED" else 1
            self._avoided_until[address] = time.monotonic() + AVOIDANCE_SECONDS
            delay_seconds = RETRY_DELAY_SECONDS if attempt_count >= len(self.addresses) else 0.0


class Cluster:
    """What a client knows of its cluster."""

    def __init__(self, gateways: str | Sequence[str], timeout: float):
        if not gateways:
            raise ValueError("gateways is empty")
        self._gateways = EndpointPool(list_strings(gateways))
        self._outbox: EndpointPool | None = None
        self._timeout = timeout
        self._column_types: ColumnTypes = {}

    def _call_gateway(self, method: str, request: Message, response_type: type[Response]) -> Operation[Response]:
        return self._gateways.call_with_failover(method, request, response_type, time.monotonic() + self._timeout)

    def call_outbox(
        self, method: str, request: Message, response_type: type[Response], preferred: str = ""
    ) -> Operation[Response]:
        """Make an idempotent call of AppendService."""
        if self._outbox is None:
            endpoints = yield from self._call_gateway(
                "ReadService/GetEndpoints", read_pb2.GetEndpointsRequest(), read_pb2.Endpoints
            )
            self._outbox = EndpointPool(endpoints.outbox_addresses)
        deadline = time.monotonic() + self._timeout
        return (
            yield from self._outbox.call_with_failover(
                f"AppendService/{method}", request, response_type, deadline, preferred
            )
        )

    def read_context(self, request: read_pb2.GetContextRequest) -> Operation[Context]:
        """Read, and fetch the schema if the response has a column of unknown type."""
        response = yield from self._call_gateway("ReadService/GetContext", request, read_pb2.GetContextResponse)
        try:
            return decode_context(response, self._column_types)
        except KeyError:
            schema = yield from self._call_gateway(
                "ReadService/GetSchema", common_pb2.GetSchemaRequest(), common_pb2.Schema
            )
        column_types = {
            group.name: {column.name: int(column.type) for column in group.columns} for group in schema.feature_groups
        }
        self._column_types = column_types
        return decode_context(response, column_types)

    def extend_schema(
        self, feature_groups: Mapping[str, Mapping[str, str]], dimension: int | None, metric: str
    ) -> Operation[int]:
        """Add to the schema and return its version."""
        schema = common_pb2.Schema()
        for name, types in feature_groups.items():
            columns = [
                common_pb2.Column(name=column, type=f"COLUMN_TYPE_{kind.upper()}") for column, kind in types.items()
            ]
            schema.feature_groups.add(name=name, columns=columns)
        if dimension is not None:
            schema.documents.CopyFrom(common_pb2.DocumentSchema(dimension=dimension, metric=f"METRIC_{metric.upper()}"))
        return (yield from self._call_gateway("AdminService/ExtendSchema", schema, common_pb2.Schema)).version


class SessionState:
    """The newest generation that a session has seen."""

    def __init__(self, cluster: Cluster):
        self.cluster = cluster
        self._token = ""
        self._generation = 0
        self._lock = threading.Lock()

    def observe(self, source: Context | Receipt) -> None:
        """Raise the session to the generation of source."""
        with self._lock:
            if source.generation > self._generation:
                self._generation, self._token = source.generation, source.session_token

    def read_context(self, request: read_pb2.GetContextRequest) -> Operation[Context]:
        """Read at or above the session's generation."""
        if not request.walk.page_token:  # a later page stays at the generation of the first
            request.session_token = self._token
        context = yield from self.cluster.read_context(request)
        self.observe(context)
        return context


class SnapshotState:
    """The lease of a snapshot. The caller serializes reads while lease_token is empty."""

    def __init__(self, session: SessionState):
        self._session = session
        self.lease_token = ""

    def read_context(self, request: read_pb2.GetContextRequest) -> Operation[Context]:
        """Read at the snapshot's generation, which the first read chooses."""
        if self.lease_token:
            request.lease_token = self.lease_token
            request.ClearField("max_staleness")
            return (yield from self._session.cluster.read_context(request))
        context = yield from self._session.read_context(request)
        self.lease_token = context.lease_token
        return context


class ProducerState:
    """One epoch of a stream. The caller serializes its operations."""

    def __init__(self, cluster: Cluster, stream: append_pb2.StreamState):
        self._cluster = cluster
        self.stream = stream
        self._pending: append_pb2.AppendRequest | None = None
        self._saved_request_count = 0

    def append_transactions(self, transactions: Iterable[Iterable[Event]], checkpoint: bytes) -> Operation[Receipt]:
        """Append transactions. While the outcome of a request is unknown, only that request is accepted."""
        request = append_pb2.AppendRequest(
            stream=self.stream.stream,
            epoch=self.stream.epoch,
            first_sequence=self.stream.next_sequence,
            transactions=[append_pb2.Transaction(events=events) for events in transactions],
            source_checkpoint=checkpoint,
            checkpoint_sequence=self._saved_request_count + 1,
        )
        if self._pending is not None and self._pending != request:
            raise GenpinError(
                f"the outcome of the previous append to stream {request.stream!r} is unknown: "
                "repeat it with the same arguments, or open a new producer and resume from its checkpoint"
            )
        self._pending = request
        try:
            response = yield from self._cluster.call_outbox(
                "Append", request, append_pb2.AppendResponse, self.stream.leader_address
            )
        except InvalidArgumentError:
            self._pending = None
            raise
        self._pending = None
        self._saved_request_count += 1
        self.stream.next_sequence += len(request.transactions)
        self.stream.source_checkpoint = checkpoint or self.stream.source_checkpoint
        self.stream.leader_address = response.leader_address or self.stream.leader_address
        return Receipt(response.generation, response.session_token, response.partition, response.offset)


def open_stream(cluster: Cluster, stream: str) -> Operation[ProducerState]:
    """Start the next epoch of stream."""
    state = yield from cluster.call_outbox(
        "OpenStream",
        append_pb2.OpenStreamRequest(stream=stream, request_id=secrets.randbits(64)),
        append_pb2.StreamState,
    )
    return ProducerState(cluster, state)
