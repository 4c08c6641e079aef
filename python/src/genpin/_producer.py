"""The operations on streams."""

import itertools
import secrets
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from typing import TypeVar

from genpin._call import Call
from genpin._errors import GenpinError, InvalidArgumentError, StreamFencedError, new_unknown_outcome_error
from genpin._events import Event
from genpin._fork import get_fork_count
from genpin._operations import Cluster, Operation, OperationQueue, repeat_while_stale, run_call
from genpin._results import Receipt
from genpin._values import ID, format_id
from genpin.v1 import append_pb2

Item = TypeVar("Item")

_MAX_SOURCE_STATUS_BYTES = 256
_MAX_CONSUMED_ITERATOR_COUNT = 1024
_MAX_FAILED_OPEN_COUNT = 4096
# The format version from which the outbox recognizes the delayed attempts of an erasure.
_FENCED_ERASURE_FORMAT_VERSION = 5
# These prove that the attempt which got one had no effect.
_REFUSAL_REASONS = (
    "INVALID_ARGUMENT",
    "LIMIT_EXCEEDED",
    "STREAM_FENCED",
    "STREAM_NOT_FOUND",
    "SEQUENCE_GAP",
    "DISK_FULL",
    "UPGRADE_INCOMPLETE",
    "CAPABILITY_MISSING",
    "UNAUTHENTICATED",
    "PERMISSION_DENIED",
)


@dataclass(frozen=True)
class _Progress:
    """What a producer knows of its stream. One assignment replaces it, so a signal cannot leave half a change."""

    epoch: int
    next_sequence: int
    checkpoint: bytes
    staged_part_count: int = 0
    pending: append_pb2.AppendRequest | None = None
    """The request with events or a checkpoint whose outcome is unknown."""
    pending_call: Call | None = None
    """The latest call that has sent pending."""
    renewal_id: int = 0
    """The request_id of an OpenStream that fences the attempts of pending, while its outcome is unknown."""
    has_other_writer: bool = False


class ProducerState:
    """The writer of one stream."""

    def __init__(self, cluster: Cluster, stream: append_pb2.StreamState, open_request_id: int):
        self._cluster = cluster
        self._open_request_id = open_request_id
        self._name = stream.stream
        self._leader_address = stream.leader_address
        self._progress = _Progress(stream.epoch, stream.next_sequence, stream.source_checkpoint)
        self._queue = OperationQueue()
        self._fork_count = get_fork_count()
        self._request_count = 0
        self._consumed_iterators: dict[int, Iterator[object]] = {}
        """The first nonempty iterator of each call that has not succeeded, by id."""

    @property
    def checkpoint(self) -> bytes:
        """The last checkpoint that is known to be saved."""
        return self._progress.checkpoint

    def append_transactions(self, transactions: Iterable[Iterable[Event]], checkpoint: bytes) -> Operation[Receipt]:
        """Append whole transactions."""
        iterator_ids: list[int] = []
        messages = [
            append_pb2.Transaction(events=self._track_iterator(events, iterator_ids))
            for events in self._track_iterator(transactions, iterator_ids)
        ]
        request = append_pb2.AppendRequest(transactions=messages, source_checkpoint=checkpoint)
        return self._release_iterators_after(self._append(request), iterator_ids)

    def stage(self, events: Iterable[Event]) -> Operation[Receipt]:
        """Append the next part of a staged transaction."""
        iterator_ids: list[int] = []
        part = append_pb2.TransactionPart(events=self._track_iterator(events, iterator_ids))
        return self._release_iterators_after(self._append(append_pb2.AppendRequest(part=part)), iterator_ids)

    def _track_iterator(self, items: Iterable[Item], iterator_ids: list[int]) -> Iterable[Item]:
        """Refuse an iterator of a failed call. Record a call's first nonempty one, also in iterator_ids."""
        if not isinstance(items, Iterator):
            return items
        if id(items) in self._consumed_iterators:
            raise GenpinError(
                f"an unsuccessful call on stream {self._name!r} has consumed this iterator: "
                "repeat the call with a list or a new iterator of the same events"
            )
        if iterator_ids:  # one suffices to recognize a repetition
            return items
        first_items = list(itertools.islice(items, 1))
        if not first_items:
            return first_items
        iterator_ids.append(id(items))
        self._consumed_iterators[id(items)] = items
        for oldest_id in list(self._consumed_iterators)[:-_MAX_CONSUMED_ITERATOR_COUNT]:
            self._consumed_iterators.pop(oldest_id, None)
        return itertools.chain(first_items, items)

    def _release_iterators_after(self, operation: Operation[Receipt], iterator_ids: list[int]) -> Operation[Receipt]:
        """Run operation, and forget the iterators if it succeeds."""
        receipt = yield from operation
        for iterator_id in iterator_ids:
            self._consumed_iterators.pop(iterator_id, None)
        return receipt

    def commit(self, checkpoint: bytes) -> Operation[Receipt]:
        """End the staged transaction."""
        part = append_pb2.TransactionPart(commit=True)
        return self._append(append_pb2.AppendRequest(part=part, source_checkpoint=checkpoint))

    def report_source_progress(self, marker: int) -> Operation[Receipt]:
        """Record a source marker."""
        return self._append(append_pb2.AppendRequest(source_marker=marker))

    def set_source_status(self, text: str) -> Operation[Receipt]:
        """Record text, truncated to the limit."""
        truncated = text.encode()[:_MAX_SOURCE_STATUS_BYTES].decode(errors="ignore")
        return self._append(append_pb2.AppendRequest(source_status=truncated))

    def _append(self, request: append_pb2.AppendRequest) -> Operation[Receipt]:
        if self._fork_count != get_fork_count():
            # Both processes would use the same sequence numbers, and the later append would count as a duplicate.
            raise GenpinError(
                f"the producer of stream {self._name!r} was opened before this process was forked: "
                "open one in each process, each with its own stream"
            )
        deadline = self._cluster.get_deadline()
        return self._queue.run_exclusively(self._send_request(request, deadline), deadline)

    def _number_request(self, request: append_pb2.AppendRequest) -> None:
        """Fill in the numbers. While the outcome of a request is unknown, only that request is accepted."""
        progress = self._progress
        if progress.has_other_writer:
            raise self._new_other_writer_error()
        request.stream = self._name
        request.open_request_id = self._open_request_id
        request.epoch = progress.epoch
        request.first_sequence = progress.next_sequence
        if progress.pending is None:
            self._request_count += 1
        if request.HasField("part"):
            request.part.number = progress.staged_part_count + 1
        else:
            request.checkpoint_sequence = self._request_count
        if progress.pending is None:
            return
        progress.pending.epoch = progress.epoch
        if progress.pending != request:
            raise GenpinError(
                f"the outcome of the previous append to stream {self._name!r} is unknown: "
                "repeat it with the same arguments, or open a new producer and resume from its checkpoint"
            )

    def _new_other_writer_error(self) -> StreamFencedError:
        message = f"another writer has used the sequence numbers of stream {self._name!r}: open a new producer"
        return StreamFencedError(f"STREAM_FENCED: {message}", "ABORTED", "STREAM_FENCED")

    def _send_request(self, request: append_pb2.AppendRequest, deadline: float) -> Operation[Receipt]:
        self._number_request(request)
        try:
            response = yield from self._obtain_response(request, deadline)
        except GenpinError as error:
            if self._progress.pending is None:
                raise
            raise new_unknown_outcome_error(error) from None
        self._leader_address = response.leader_address or self._leader_address
        receipt = Receipt(response.generation, response.session_token, response.partition, response.offset)
        staged_part_count = request.part.number if request.HasField("part") else self._progress.staged_part_count
        self._progress = _Progress(
            request.epoch,
            request.first_sequence + len(request.transactions) + request.part.commit,
            request.source_checkpoint or self._progress.checkpoint,
            0 if request.part.commit else staged_part_count,
        )
        return receipt

    def _obtain_response(
        self, request: append_pb2.AppendRequest, deadline: float
    ) -> Operation[append_pb2.AppendResponse]:
        """Send request. After an error, it is pending unless it can never be applied."""
        # A report that was lost or is delayed does no harm, because the next request has a higher number.
        has_content = bool(request.transactions or request.source_checkpoint or request.HasField("part"))
        previous = self._progress.pending_call
        earlier_attempt_count = previous.earlier_attempt_count + max(previous.attempt_count, 1) if previous else 0
        while True:
            if self._progress.renewal_id:
                state = yield from self._renew_epoch(deadline)
                request.epoch = state.epoch
                is_saved = state.next_sequence > request.first_sequence or (
                    request.HasField("part") and state.staged_part_count >= request.part.number
                )
                earlier_attempt_count = int(is_saved)
            call = yield from self._cluster.create_outbox_call("Append", request, deadline, self._leader_address)
            call.earlier_attempt_count = earlier_attempt_count
            if has_content:
                self._progress = replace(self._progress, pending=request, pending_call=call)
            try:
                response = yield from run_call(call, append_pb2.AppendResponse)
            except GenpinError as error:
                if error.reason in _REFUSAL_REASONS and call.is_single_attempt:
                    self._progress = replace(self._progress, pending=None, pending_call=None)
                elif isinstance(error, InvalidArgumentError) and has_content:
                    # Another attempt would be applied if it arrived after a schema extension.
                    self._progress = replace(self._progress, renewal_id=secrets.randbits(64) | 1)
                    continue
                raise
            if response.duplicate and call.is_single_attempt:
                self._progress = replace(self._progress, has_other_writer=True)
                raise self._new_other_writer_error()
            return response

    def _renew_epoch(self, deadline: float) -> Operation[append_pb2.StreamState]:
        """Fence this producer's own delayed attempts, so that the answer to the next attempt is final."""
        progress = self._progress
        request = append_pb2.OpenStreamRequest(
            stream=self._name,
            request_id=progress.renewal_id,
            expected_epoch=progress.epoch,
            previous_request_id=self._open_request_id,
        )
        state = yield from self._cluster.call_outbox("OpenStream", request, append_pb2.StreamState, deadline)
        self._progress = replace(progress, epoch=state.epoch, renewal_id=0)
        return state


def open_stream(cluster: Cluster, request: append_pb2.OpenStreamRequest) -> Operation[ProducerState]:
    """Start the next epoch of a stream. It sets request.request_id and request.max_epoch."""
    # Two producers with one request_id would share an epoch, so only one call of one process takes a failed call's.
    key = (request.SerializeToString(deterministic=True), get_fork_count())
    request_id = cluster.failed_open_ids.pop(key, 0) or secrets.randbits(64)
    request.request_id = request_id
    deadline = cluster.get_deadline()
    try:
        try:
            state = yield from _open_current_epoch(cluster, request, deadline)
        except StreamFencedError:
            # An earlier attempt with this id has taken effect and was superseded, so the outbox refuses delayed ones.
            request.request_id = request_id = secrets.randbits(64)
            state = yield from _open_current_epoch(cluster, request, deadline)
    except BaseException:  # a cancelled call may still arrive too
        if len(cluster.failed_open_ids) >= _MAX_FAILED_OPEN_COUNT:
            cluster.failed_open_ids.clear()
        cluster.failed_open_ids[key] = request_id
        raise
    return ProducerState(cluster, state, request_id)


def _open_current_epoch(
    cluster: Cluster, request: append_pb2.OpenStreamRequest, deadline: float
) -> Operation[append_pb2.StreamState]:
    """Make attempts that fence no producer which opens the stream after they were sent."""
    request.max_epoch = 0
    while True:
        try:
            return (yield from cluster.call_outbox("OpenStream", request, append_pb2.StreamState, deadline))
        except GenpinError as error:
            if error.reason != "STALE_REQUEST" or int(error.metadata["value"]) <= request.max_epoch:
                raise
            request.max_epoch = int(error.metadata["value"])


def delete_stream(cluster: Cluster, stream: str) -> Operation[None]:
    """Delete the current epoch of stream, so that a delayed attempt cannot delete a later one."""
    deadline = cluster.get_deadline()
    query = append_pb2.GetStreamRequest(stream=stream)
    state = yield from cluster.call_outbox("GetStream", query, append_pb2.StreamState, deadline)
    request = append_pb2.DeleteStreamRequest(stream=stream, epoch=state.epoch)
    yield from cluster.call_outbox("DeleteStream", request, append_pb2.DeleteStreamResponse, deadline)


def erase_entities(cluster: Cluster, entity_ids: Iterable[ID]) -> Operation[Receipt]:
    """Erase entities in one transaction. No attempt takes effect after the call has succeeded."""
    formatted_ids = [format_id("entity_ids", entity_id) for entity_id in entity_ids]
    deadline = cluster.get_deadline()
    return (yield from repeat_while_stale(lambda: _erase_after_marker(cluster, formatted_ids, deadline)))


def _erase_after_marker(cluster: Cluster, entity_ids: list[str], deadline: float) -> Operation[Receipt]:
    marker_request = append_pb2.CreateSourceMarkerRequest()
    marker_call = yield from cluster.create_outbox_call("CreateSourceMarker", marker_request, deadline)
    marker = yield from run_call(marker_call, append_pb2.CreateSourceMarkerResponse)
    is_fenced = marker.format_version >= _FENCED_ERASURE_FORMAT_VERSION
    request = append_pb2.EraseRequest(entity_ids=entity_ids, source_marker=marker.marker if is_fenced else 0)
    # The node that got the last attempt has probably answered it.
    preferred = next((endpoint.address for endpoint in reversed(marker_call.list_awaited())), "")
    call = yield from cluster.create_outbox_call("Erase", request, deadline, preferred)
    call.is_repeatable = is_fenced
    response = yield from run_call(call, append_pb2.AppendResponse)
    return Receipt(response.generation, response.session_token, response.partition, response.offset)


def create_source_marker(cluster: Cluster, deadline: float) -> Operation[int]:
    """Return a new source marker."""
    request = append_pb2.CreateSourceMarkerRequest()
    response_type = append_pb2.CreateSourceMarkerResponse
    response = yield from cluster.call_outbox("CreateSourceMarker", request, response_type, deadline)
    return response.marker
