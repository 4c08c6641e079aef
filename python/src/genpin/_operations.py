"""The client's logic without I/O, shared by the synchronous and the asyncio client.

An operation is a generator. It yields each Call to run, and each Wait, and continues when that has ended.
"""

import time
from collections import deque
from collections.abc import Callable, Generator, Mapping, Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from typing import TypeVar

from google.protobuf.message import Message

from genpin._call import Call
from genpin._dialer import split_address
from genpin._discovery import GatewayPool, OutboxPool
from genpin._document_cache import DEFAULT_CACHE, DocumentCache
from genpin._endpoints import EndpointPool
from genpin._errors import GenpinError, InvalidArgumentError, new_timeout_error, new_value_error
from genpin._fork import STATE_LOCK, get_fork_count
from genpin._frames import ENDPOINTS_METHOD, READ_METHOD
from genpin._queries import convert_max_staleness
from genpin._results import Context, Document, Receipt, decode_context, decode_documents
from genpin._rows import GroupDecoder
from genpin._tokens import SessionTokens
from genpin._values import convert_seconds, list_strings
from genpin.v1 import append_pb2, common_pb2, read_pb2

Result = TypeVar("Result")
Response = TypeVar("Response", bound=Message)

# A call is also sent to another server when it is at least this old.
_GATEWAY_LATE_SECONDS = 0.01
_OUTBOX_LATE_SECONDS = 1.0
# Each change of the schema adds a copy.
_MAX_CACHED_SCHEMAS = 16
# These are the servers' limits. A much larger message would end the stream, which other calls share.
_MAX_GATEWAY_REQUEST_BYTES = 4 << 20
_MAX_OUTBOX_REQUEST_BYTES = 32 << 20


@dataclass(frozen=True)
class Wait:
    """Lasts until future is done, or until the monotonic deadline."""

    future: Future[None]
    deadline: float


Operation = Generator[Call | Wait, None, Result]


class OperationQueue:
    """Runs operations one at a time in the order of their start, across threads and event loops."""

    def __init__(self) -> None:
        self._waiters: deque[Future[None]] = deque()
        self._fork_count = get_fork_count()

    def run_exclusively(self, operation: Operation[Result], deadline: float) -> Operation[Result]:
        """Run operation after the earlier ones, unless these last until deadline."""
        waiter: Future[None] = Future()
        waiter.set_running_or_notify_cancel()  # a cancelled task then cannot cancel it
        try:
            with STATE_LOCK:
                if self._fork_count != get_fork_count():  # the earlier operations run only in the parent process
                    self._fork_count = get_fork_count()
                    self._waiters.clear()
                self._waiters.append(waiter)
                self._wake_first()
            while not waiter.done():
                if time.monotonic() >= deadline:
                    raise new_timeout_error("an earlier call on the same object; this one was not sent")
                yield Wait(waiter, deadline)
            return (yield from operation)
        finally:
            with STATE_LOCK:
                if waiter in self._waiters:
                    self._waiters.remove(waiter)
                self._wake_first()

    def _wake_first(self) -> None:
        if self._waiters and not self._waiters[0].done():
            self._waiters[0].set_result(None)


def _encode_request(request: Message, max_bytes: int) -> bytes:
    encoded = request.SerializeToString()
    if len(encoded) > max_bytes:
        message = f"LIMIT_EXCEEDED: request has {len(encoded)} bytes: the limit is {max_bytes}"
        metadata = {"field": "request", "value": str(len(encoded))}
        raise InvalidArgumentError(message, "INVALID_ARGUMENT", "LIMIT_EXCEEDED", metadata)
    return encoded


def _is_pinned(request: read_pb2.GetContextRequest) -> bool:
    return bool(request.lease_token or request.walk.page_token)


def run_call(call: Call, response_type: type[Response]) -> Operation[Response]:
    """Return the response of call, or raise its error."""
    yield call
    if isinstance(call.outcome, GenpinError):
        raise call.outcome
    assert call.outcome is not None
    return response_type.FromString(call.outcome)


def repeat_while_stale(create_operation: Callable[[], Operation[Result]]) -> Operation[Result]:
    """Run an operation that reads a version and sends a change that expects it, until the version is accepted."""
    while True:
        try:
            return (yield from create_operation())
        except GenpinError as error:
            if error.reason != "STALE_REQUEST":
                raise


class Cluster:
    """What a client knows of its cluster. A deadline is a value of time.monotonic."""

    def __init__(
        self,
        gateways: str | Sequence[str],
        timeout: float,
        max_staleness: float | None = None,
        document_cache: DocumentCache | None = None,
    ):
        if not gateways:
            raise ValueError("gateways is empty")
        addresses = list_strings(gateways)
        for address in addresses:
            split_address(address)
        self._gateways = GatewayPool(addresses, _GATEWAY_LATE_SECONDS)
        self._document_cache = document_cache or DEFAULT_CACHE
        self._outbox: EndpointPool | None = None
        self._timeout = convert_seconds("timeout", timeout)
        self._max_staleness = None if max_staleness is None else convert_max_staleness(max_staleness)
        self._decoders_by_schema: dict[tuple[int, int], dict[str, GroupDecoder]] = {}
        self.failed_open_ids: dict[tuple[bytes, int], int] = {}
        """The request_id of each OpenStream that may still arrive, by encoded request and fork count."""

    def get_deadline(self) -> float:
        """Return the deadline of an operation that starts now."""
        return time.monotonic() + self._timeout

    def _call_gateway(
        self, method: str, request: Message, response_type: type[Response], deadline: float
    ) -> Operation[Response]:
        call = Call(self._gateways, method, _encode_request(request, _MAX_GATEWAY_REQUEST_BYTES), deadline)
        if isinstance(request, read_pb2.GetContextRequest):
            call.is_local = _is_pinned(request) or request.HasField("max_staleness")
        return run_call(call, response_type)

    def _apply_max_staleness(self, request: read_pb2.GetContextRequest) -> None:
        """Give request the client's bound, unless it has its own or a token. Its own bound of 0 lifts the client's."""
        if not request.HasField("max_staleness"):
            if self._max_staleness is not None and not _is_pinned(request):
                request.max_staleness.CopyFrom(self._max_staleness)
        elif request.max_staleness.ToNanoseconds() == 0:
            if self._max_staleness is None:
                raise new_value_error("max_staleness", 0, "expected a positive number, unless the client has a bound")
            request.ClearField("max_staleness")

    def call_outbox(
        self, method: str, request: Message, response_type: type[Response], deadline: float
    ) -> Operation[Response]:
        """Make an idempotent call of AppendService."""
        call = yield from self.create_outbox_call(method, request, deadline)
        return (yield from run_call(call, response_type))

    def create_outbox_call(
        self, method: str, request: Message, deadline: float, preferred: str = ""
    ) -> Operation[Call]:
        """Return a call of AppendService that has not started."""
        encoded = _encode_request(request, _MAX_OUTBOX_REQUEST_BYTES)
        if self._outbox is None:
            endpoints = yield from self._call_gateway(
                ENDPOINTS_METHOD, read_pb2.GetEndpointsRequest(), read_pb2.Endpoints, deadline
            )
            self._outbox = OutboxPool(endpoints.outbox_addresses, _OUTBOX_LATE_SECONDS, self._gateways)
        call = Call(self._outbox, f"/genpin.v1.AppendService/{method}", encoded, deadline, preferred)
        if isinstance(request, append_pb2.AppendRequest):
            call.stream = request.stream
        return call

    def _read_with_bodies(
        self, request: read_pb2.GetContextRequest, deadline: float
    ) -> Operation[tuple[read_pb2.GetContextResponse, list[Document]]]:
        """Read, and repeat that once if the gateway has omitted a body that the cache lacks."""
        if request.HasField("documents"):
            request.document_cache.CopyFrom(self._document_cache.get_state())
        for _ in range(2):
            response = yield from self._call_gateway(READ_METHOD, request, read_pb2.GetContextResponse, deadline)
            if (documents := decode_documents(response, self._document_cache)) is not None:
                return response, documents
            request.document_cache.needs_all_bodies = True
        raise GenpinError("the gateway has omitted a body despite needs_all_bodies", "INTERNAL", "")

    def read_context(self, request: read_pb2.GetContextRequest, deadline: float | None = None) -> Operation[Context]:
        """Read, and fetch the schema if the response has an unknown one, or an unknown group or column."""
        deadline = deadline or self.get_deadline()
        self._apply_max_staleness(request)
        response, documents = yield from self._read_with_bodies(request, deadline)
        if not response.has_applied_predicates and (
            request.walk.filters
            or request.walk.reverse_hops
            or request.documents.HasField("predicate")
            or request.documents.vector_name
            or request.documents.text
        ):
            message = (
                "UPGRADE_INCOMPLETE: the gateway has ignored the request's predicates, reverse hops, vector_name or "
                "text; upgrade every gateway"
            )
            raise GenpinError(message, "FAILED_PRECONDITION", "UPGRADE_INCOMPLETE")
        groups = response.features
        history_id, schema_generation = (groups[0].history_id, groups[0].schema_generation) if groups else (0, 0)
        try:
            return decode_context(
                request.features, response, documents, self._decoders_by_schema.get((history_id, schema_generation), {})
            )
        except KeyError:
            pass
        schema_request = common_pb2.GetSchemaRequest(
            generation=schema_generation or response.generation, history_id=history_id
        )
        schema = yield from self._call_gateway(
            "/genpin.v1.ReadService/GetSchema", schema_request, common_pb2.Schema, deadline
        )
        decoders = {group.name: GroupDecoder(group) for group in schema.feature_groups}
        if len(self._decoders_by_schema) >= _MAX_CACHED_SCHEMAS:
            self._decoders_by_schema.clear()
        self._decoders_by_schema[history_id, schema_generation] = decoders
        return decode_context(request.features, response, documents, decoders)

    def extend_schema(
        self,
        feature_groups: Mapping[str, Mapping[str, str]],
        dimension: int | None,
        metric: str,
        edge_types: Sequence[str],
        labels: Sequence[str],
        unique_keys: Sequence[str],
        reversible_edge_types: Sequence[str],
    ) -> Operation[int]:
        """Add to the schema and return its version."""
        if any(isinstance(names, str) for names in (edge_types, labels, unique_keys, reversible_edge_types)):
            raise TypeError(
                "edge_types, labels, unique_keys and reversible_edge_types must be sequences of names, not a str"
            )
        schema = common_pb2.Schema(
            edge_types=[common_pb2.EdgeTypeSchema(name=name) for name in edge_types],
            labels=[common_pb2.LabelSchema(name=name) for name in labels],
            unique_keys=[common_pb2.UniqueKeySchema(name=name) for name in unique_keys],
            reversible_edge_types=[common_pb2.ReversibleEdgeType(name=name) for name in reversible_edge_types],
        )
        for name, types in feature_groups.items():
            columns = [
                common_pb2.Column(name=column, type=f"COLUMN_TYPE_{kind.upper()}") for column, kind in types.items()
            ]
            schema.feature_groups.add(name=name, columns=columns)
        if dimension is not None:
            schema.documents.CopyFrom(common_pb2.DocumentSchema(dimension=dimension, metric=f"METRIC_{metric.upper()}"))
        return (yield from self._send_schema(schema))

    def add_vector(self, name: str, dimension: int, metric: str) -> Operation[int]:
        """Add a named vector to the schema and return its version."""
        vector = common_pb2.VectorSchema(name=name, dimension=dimension, metric=f"METRIC_{metric.upper()}")
        return (yield from self._send_schema(common_pb2.Schema(vectors=[vector])))

    def add_keywords(self) -> Operation[int]:
        """Add keywords to the schema and return its version."""
        return self._send_schema(common_pb2.Schema(keywords=common_pb2.KeywordSchema()))

    def set_recall(self, recall: float, vector_name: str) -> Operation[int]:
        """Set the recall of a vector of the schema and return the schema's version."""
        if recall == 0:
            raise new_value_error("recall", recall, "expected 0.5 to 1, where 1 is exact search")
        method = "/genpin.v1.AdminService/ExtendSchema"
        # An empty extension returns the newest schema, also during an initial load.
        current = yield from self._call_gateway(method, common_pb2.Schema(), common_pb2.Schema, self.get_deadline())
        addition = common_pb2.Schema()
        if not vector_name and current.HasField("documents"):
            documents = current.documents
            addition.documents.CopyFrom(
                common_pb2.DocumentSchema(dimension=documents.dimension, metric=documents.metric, recall=recall)
            )
        for vector in current.vectors:
            if vector.name == vector_name:
                addition.vectors.add(name=vector.name, dimension=vector.dimension, metric=vector.metric, recall=recall)
        if addition.ByteSize() == 0:
            raise new_value_error("vector_name", vector_name, "the schema has no such vector")
        # A delayed attempt then does not replace a later recall.
        addition.base_generation = max(current.change_generations, default=0)
        return (yield from self._send_schema(addition))

    def _send_schema(self, schema: common_pb2.Schema) -> Operation[int]:
        method = "/genpin.v1.AdminService/ExtendSchema"
        extended = yield from self._call_gateway(method, schema, common_pb2.Schema, self.get_deadline())
        # A node of release 1f8b8a7 ignores the fields that it does not know, and records no change_generations.
        new_fields = ("edge_types", "labels", "unique_keys", "reversible_edge_types", "vectors")
        ignored_fields = [] if extended.change_generations else [name for name in new_fields if getattr(schema, name)]
        if schema.documents.recall and not extended.change_generations:
            ignored_fields.append("recall")
        if schema.HasField("keywords") and not extended.change_generations:
            ignored_fields.append("keywords")
        if ignored_fields:
            message = f"UPGRADE_INCOMPLETE: the cluster has ignored {', '.join(ignored_fields)}; upgrade every node"
            raise GenpinError(message, "FAILED_PRECONDITION", "UPGRADE_INCOMPLETE")
        return extended.version

    def drop_from_schema(
        self, groups: Sequence[str], columns: Mapping[str, Sequence[str]], vectors: Sequence[str], default_vector: bool
    ) -> Operation[int]:
        """Drop from the schema and return its version."""
        if any(isinstance(names, str) for names in (groups, vectors, *columns.values())):
            raise TypeError("groups, vectors and each value of columns must be sequences of names, not a str")
        request = common_pb2.DropFromSchemaRequest(
            feature_groups=groups, vectors=vectors, default_vector=default_vector
        )
        for group, names in columns.items():
            request.columns.extend(common_pb2.ColumnReference(group=group, name=name) for name in names)
        method = "/genpin.v1.AdminService/DropFromSchema"
        return (yield from self._call_gateway(method, request, common_pb2.Schema, self.get_deadline())).version


class SessionState:
    """The generations that a session has seen."""

    def __init__(self, cluster: Cluster, token: str = ""):
        self.cluster = cluster
        self._tokens = SessionTokens.parse(token)

    @property
    def token(self) -> str:
        """The session token that requires all of them."""
        return self._tokens.join()

    def observe(self, source: Context | Receipt) -> None:
        """Raise the session to the generation of source."""
        with STATE_LOCK:
            self._tokens = self._tokens.add(source.generation, source.session_token, SessionTokens())

    def read_context(self, request: read_pb2.GetContextRequest, deadline: float | None = None) -> Operation[Context]:
        """Read at or above the session's generation."""
        generation = max(self._tokens.by_generation, default=0)
        sent = SessionTokens()
        if not request.walk.page_token:  # a later page stays at the generation of the first
            sent = self._tokens
            request.session_token = sent.join()
        context = yield from self.cluster.read_context(request, deadline)
        if context.generation < generation:
            expected = (
                f"the page is of generation {context.generation}, but the session has seen {generation}: "
                "use iterate_walk, or read all pages from one snapshot"
            )
            raise new_value_error("walk.page_token", request.walk.page_token, expected)
        with STATE_LOCK:
            self._tokens = self._tokens.add(context.generation, context.session_token, sent)
        return context


class SnapshotState:
    """The lease of a snapshot."""

    def __init__(self, session: SessionState, lease_token: str = ""):
        self._session = session
        self.lease_token = lease_token
        self._first_reads = OperationQueue()

    def read_context(self, request: read_pb2.GetContextRequest) -> Operation[Context]:
        """Read at the snapshot's generation, which the first read chooses."""
        cluster = self._session.cluster
        deadline = cluster.get_deadline()
        if not self.lease_token:
            context = yield from self._first_reads.run_exclusively(self._read_if_first(request, deadline), deadline)
            if context is not None:
                return context
        request.lease_token = self.lease_token
        request.ClearField("max_staleness")
        return (yield from cluster.read_context(request, deadline))

    def _read_if_first(self, request: read_pb2.GetContextRequest, deadline: float) -> Operation[Context | None]:
        if self.lease_token:
            return None
        context = yield from self._session.read_context(request, deadline)
        self.lease_token = context.lease_token
        return context
