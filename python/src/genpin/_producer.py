"""The operations on streams."""

import secrets
from collections.abc import Iterable

from genpin._errors import GenpinError, InvalidArgumentError
from genpin._events import Event
from genpin._fork import get_fork_count
from genpin._operations import Cluster, Operation, OperationQueue
from genpin._results import Receipt
from genpin.v1 import append_pb2

_MAX_SOURCE_STATUS_BYTES = 256


class ProducerState:
    """One epoch of a stream."""

    def __init__(self, cluster: Cluster, stream: append_pb2.StreamState):
        self._cluster = cluster
        self.stream = stream
        self._queue = OperationQueue()
        self._fork_count = get_fork_count()
        self._pending: append_pb2.AppendRequest | None = None
        """The request with events or a checkpoint whose outcome is unknown."""
        self._request_count = 0
        self._staged_part_count = 0

    def append_transactions(self, transactions: Iterable[Iterable[Event]], checkpoint: bytes) -> Operation[Receipt]:
        """Append whole transactions."""
        messages = [append_pb2.Transaction(events=events) for events in transactions]
        return self._append(append_pb2.AppendRequest(transactions=messages, source_checkpoint=checkpoint))

    def stage(self, events: Iterable[Event]) -> Operation[Receipt]:
        """Append the next part of a staged transaction."""
        return self._append(append_pb2.AppendRequest(part=append_pb2.TransactionPart(events=events)))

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
                f"the producer of stream {self.stream.stream!r} was opened before this process was forked: "
                "open one in each process, each with its own stream"
            )
        deadline = self._cluster.get_deadline()
        return self._queue.run_exclusively(self._send_request(request, deadline), deadline)

    def _number_request(self, request: append_pb2.AppendRequest) -> None:
        """Fill in the numbers. While the outcome of a request is unknown, only that request is accepted."""
        request.stream = self.stream.stream
        request.epoch = self.stream.epoch
        request.first_sequence = self.stream.next_sequence
        if self._pending is None:
            self._request_count += 1
        request.checkpoint_sequence = self._request_count
        if request.HasField("part"):
            request.part.number = self._staged_part_count + 1
        if self._pending is not None and self._pending != request:
            raise GenpinError(
                f"the outcome of the previous append to stream {request.stream!r} is unknown: "
                "repeat it with the same arguments, or open a new producer and resume from its checkpoint"
            )
        # A report that was lost or is delayed does no harm, because the next request has a higher number.
        if request.transactions or request.source_checkpoint or request.HasField("part"):
            self._pending = request

    def _send_request(self, request: append_pb2.AppendRequest, deadline: float) -> Operation[Receipt]:
        if request.HasField("part") and self._staged_part_count == 0:
            # An outbox without staged transactions would ignore the part and acknowledge it. It refuses this call.
            yield from create_source_marker(self._cluster, deadline)
        self._number_request(request)
        try:
            response = yield from self._cluster.call_outbox(
                "Append", request, append_pb2.AppendResponse, deadline, self.stream.leader_address
            )
        except InvalidArgumentError:
            self._pending = None
            raise
        self._pending = None
        if request.HasField("part"):
            self._staged_part_count = 0 if request.part.commit else request.part.number
        self.stream.next_sequence += len(request.transactions) + request.part.commit
        self.stream.source_checkpoint = request.source_checkpoint or self.stream.source_checkpoint
        self.stream.leader_address = response.leader_address or self.stream.leader_address
        return Receipt(response.generation, response.session_token, response.partition, response.offset)


def open_stream(cluster: Cluster, stream: str, follows_source: bool) -> Operation[ProducerState]:
    """Start the next epoch of stream."""
    request = append_pb2.OpenStreamRequest(
        stream=stream, request_id=secrets.randbits(64), follows_source=follows_source
    )
    state = yield from cluster.call_outbox("OpenStream", request, append_pb2.StreamState, cluster.get_deadline())
    if follows_source and not state.follows_source:
        raise GenpinError(
            f"UNIMPLEMENTED: upgrade the outbox before stream {stream!r} follows a source", "UNIMPLEMENTED"
        )
    return ProducerState(cluster, state)


def delete_stream(cluster: Cluster, stream: str) -> Operation[None]:
    """Delete the current epoch of stream, so that a delayed attempt cannot delete a later one."""
    deadline = cluster.get_deadline()
    query = append_pb2.GetStreamRequest(stream=stream)
    state = yield from cluster.call_outbox("GetStream", query, append_pb2.StreamState, deadline)
    request = append_pb2.DeleteStreamRequest(stream=stream, epoch=state.epoch)
    yield from cluster.call_outbox("DeleteStream", request, append_pb2.DeleteStreamResponse, deadline)


def create_source_marker(cluster: Cluster, deadline: float) -> Operation[int]:
    """Return a new source marker."""
    request = append_pb2.CreateSourceMarkerRequest()
    response_type = append_pb2.CreateSourceMarkerResponse
    response = yield from cluster.call_outbox("CreateSourceMarker", request, response_type, deadline)
    return response.marker
