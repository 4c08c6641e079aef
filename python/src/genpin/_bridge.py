"""Carries a stream over gRPC, for a proxy or server that does not take direct streams.

The client gets one end of a socket pair and uses it like a direct stream. Threads serve the other end.
"""

import contextlib
import functools
import socket
import threading
from collections.abc import Iterator, Mapping

import grpc
from google.rpc import status_pb2

from genpin._errors import flatten_status
from genpin._fork import get_fork_count
from genpin._frames import KIND_END, KIND_MESSAGE, READ_METHOD, RECEIVE_BYTES, BridgeSocket, FrameReader, encode_frame
from genpin.v1 import direct_pb2

_IMPORT_FORK_COUNT = get_fork_count()
_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    # Otherwise a new channel could take over the silent connection that it replaces.
    ("grpc.use_local_subchannel_pool", 1),
]


def start_bridge(address: str, method: str, certificates: bytes | None, headers: Mapping[str, str]) -> socket.socket:
    """Return the client's socket. Closing it ends the bridge."""
    if get_fork_count() != _IMPORT_FORK_COUNT:
        raise ConnectionError(
            "the server takes no direct stream, and gRPC crashes in a process that was forked after using it: "
            'make the first call after the fork, or start the workers with "spawn"'
        )
    if certificates is None:
        channel = grpc.insecure_channel(address, _CHANNEL_OPTIONS)
    else:
        channel = grpc.secure_channel(address, grpc.ssl_channel_credentials(certificates), _CHANNEL_OPTIONS)
    client_end, bridge_end = socket.socketpair()
    bridge = _Bridge(bridge_end, channel, method, headers)
    threading.Thread(target=bridge.run, name="genpin-bridge", daemon=True).start()
    return BridgeSocket(fileno=client_end.detach())


def _get_status(error: grpc.RpcError) -> status_pb2.Status:
    for key, value in error.trailing_metadata() or ():
        if key == "grpc-status-details-bin":
            return status_pb2.Status.FromString(value)
    return status_pb2.Status(code=error.code().value[0], message=error.details())


class _Bridge:
    def __init__(self, stream: socket.socket, channel: grpc.Channel, method: str, headers: Mapping[str, str]):
        self._stream = stream
        self._channel = channel
        self._method = method
        self._metadata = tuple(headers.items())
        self._send_lock = threading.Lock()

    def run(self) -> None:
        with self._stream, self._channel:
            if self._method == READ_METHOD:
                self._forward_stream()
            else:
                self._forward_unary_calls()

    def _receive_messages(self) -> Iterator[bytes]:
        reader = FrameReader()
        with contextlib.suppress(OSError):
            while data := self._stream.recv(RECEIVE_BYTES):
                yield from (content for _, content in reader.add_bytes(data))
        self._channel.close()

    def _send_frame(self, kind: int, content: bytes) -> None:
        with self._send_lock, contextlib.suppress(OSError):  # _receive_messages sees the same closed socket
            self._stream.sendall(encode_frame(kind, content))

    def _forward_stream(self) -> None:
        try:
            for message in self._channel.stream_stream(self._method)(self._receive_messages(), metadata=self._metadata):
                self._send_frame(KIND_MESSAGE, message)
        except grpc.RpcError as error:
            self._send_frame(KIND_END, _get_status(error).SerializeToString())

    def _forward_unary_calls(self) -> None:
        method = self._channel.unary_unary(self._method)
        ping_method = self._channel.unary_unary("/grpc.health.v1.Health/Check")
        for message in self._receive_messages():
            for call in direct_pb2.CallBatch.FromString(message).calls:
                start_call = method.future if call.HasField("request") else ping_method.future
                future = start_call(call.request, timeout=call.timeout_ms / 1000 or None, metadata=self._metadata)
                future.add_done_callback(functools.partial(self._send_result, call.id))

    def _send_result(self, call_id: int, future: grpc.Future) -> None:
        if future.code() == grpc.StatusCode.OK:
            result = direct_pb2.CallResult(id=call_id, response=future.result())
        else:
            status = _get_status(future)
            error = flatten_status(status)
            if status.code == grpc.StatusCode.UNAVAILABLE.value[0] and error.reason in ("", "IDENTITY_MISMATCH"):
                # The client then resolves the address again, without waiting for this channel's backoff.
                self._send_frame(KIND_END, status.SerializeToString())
                return
            result = direct_pb2.CallResult(id=call_id, error=error)
        self._send_frame(KIND_MESSAGE, direct_pb2.CallResultBatch(results=[result]).SerializeToString())
