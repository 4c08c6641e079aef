"""A stream to one server that never blocks its caller."""

import contextlib
import socket
import ssl
import sys
import threading

from genpin._dialer import Dialer
from genpin._errors import GenpinError, convert_status, new_connection_error
from genpin._frames import KIND_MESSAGE, PING_FRAME, RECEIVE_BYTES, BridgeSocket, FrameReader, encode_frame
from genpin.v1 import direct_pb2

# A batch is closed at this size, so that with one more read it stays below a gateway's limit for a message.
_BATCH_BYTES = 256 << 10
# The kernel would otherwise take megabytes, and a slow link would look silent while they drain.
_MAX_UNSENT_BYTES = 64 << 10
# A Python that was built with old headers, such as conda's, lacks the constant.
_TCP_NOTSENT_LOWAT = {"linux": 25, "darwin": 0x201}.get(sys.platform)
_WOULD_BLOCK = (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError)


class _Dial:
    """Opens a stream in a thread. `signal` becomes readable when `outcome` is set."""

    def __init__(self, dialer: Dialer, address: str, method: str):
        self.outcome: socket.socket | Exception | None = None
        self.signal, notifier = socket.socketpair()
        arguments = (dialer, address, method, notifier)
        threading.Thread(target=self._run, args=arguments, name="genpin-dial", daemon=True).start()

    def _run(self, dialer: Dialer, address: str, method: str, notifier: socket.socket) -> None:
        with notifier:
            try:
                self.outcome = dialer.open_stream(address, method)
            except Exception as error:
                self.outcome = error
            try:
                notifier.send(b"\0")
            except OSError:  # the connection was closed meanwhile
                self.close()

    def close(self) -> None:
        self.signal.close()
        if isinstance(self.outcome, socket.socket):
            self.outcome.close()


class Connection:
    """Buffers calls, also while it connects. A method that raises GenpinError leaves the connection unusable."""

    def __init__(self, dialer: Dialer, address: str, method: str):
        self.address = address
        try:
            self._dial: _Dial | None = _Dial(dialer, address, method)
        except (OSError, RuntimeError) as error:  # no file descriptor or thread is left
            raise new_connection_error(address, error) from error
        self.socket = self._dial.signal
        """What to wait for. finish_dial replaces it."""
        self._reader = FrameReader()
        self._batch = bytearray()
        self._output = bytearray()

    @property
    def is_dialing(self) -> bool:
        """Whether finish_dial must be called when the socket is readable, instead of receive_results."""
        return self._dial is not None

    @property
    def is_blocked(self) -> bool:
        """Whether flush must be called when the socket is writable."""
        return self._dial is None and bool(self._output)

    @property
    def is_bridged(self) -> bool:
        """Whether gRPC carries the stream, which hides the progress of an upload."""
        return isinstance(self.socket, BridgeSocket)

    def finish_dial(self) -> None:
        """Start to use the stream that was opened."""
        assert self._dial is not None
        outcome = self._dial.outcome
        if isinstance(outcome, GenpinError):
            raise outcome
        if not isinstance(outcome, socket.socket):
            raise new_connection_error(self.address, outcome)
        self._dial = None
        self.socket.close()
        self.socket = outcome
        self.socket.setblocking(False)
        if _TCP_NOTSENT_LOWAT and self.socket.family in (socket.AF_INET, socket.AF_INET6):
            with contextlib.suppress(OSError):  # the next send reports a broken connection
                self.socket.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _MAX_UNSENT_BYTES)

    def add_call(self, call_id: int, timeout_ms: int, request: bytes, now: float) -> None:
        """Queue a call for the next flush. timeout_ms counts from now."""
        batch = direct_pb2.CallBatch()
        batch.calls.add(id=call_id, timeout_ms=timeout_ms, request=request, send_time_us=int(now * 1e6))
        self._batch += batch.SerializeToString()  # concatenated batches are one batch
        if len(self._batch) >= _BATCH_BYTES:
            self._close_batch()

    def add_ping(self) -> None:
        """Queue a call with the id 0, which the server answers at once."""
        self._output += PING_FRAME

    def _close_batch(self) -> None:
        self._output += encode_frame(KIND_MESSAGE, bytes(self._batch))
        self._batch.clear()

    def flush(self) -> None:
        """Send as much as the socket takes."""
        if self._batch:
            self._close_batch()
        try:
            while self._output and self._dial is None:
                del self._output[: self.socket.send(self._output)]
        except _WOULD_BLOCK:
            pass
        except OSError as error:
            raise new_connection_error(self.address, error) from error

    def receive_results(self) -> direct_pb2.CallResultBatch:
        """Read the socket once and return the results that are now complete."""
        batch = direct_pb2.CallResultBatch()
        try:
            # This exceeds a TLS record, so no decrypted byte stays behind where poll cannot see it.
            data = self.socket.recv(RECEIVE_BYTES)
        except _WOULD_BLOCK:
            return batch
        except OSError as error:
            raise new_connection_error(self.address, error) from error
        if not data:
            raise new_connection_error(self.address, "the server closed the connection")
        for kind, content in self._reader.add_bytes(data):
            if kind != KIND_MESSAGE:
                raise convert_status(content)
            batch.MergeFromString(content)
        return batch

    def close(self) -> None:
        """Close this process's file descriptors. Nothing is sent, so a forked child does not disturb its parent."""
        self.socket.close()
        if self._dial is not None:
            self._dial.close()
