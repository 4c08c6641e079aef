"""Opens streams to servers. Everything here blocks, so it runs in threads of its own."""

import socket
import ssl
import time
from collections.abc import Iterator
from pathlib import Path
from urllib.parse import urlencode

from genpin._errors import convert_error, convert_status
from genpin._frames import (
    ENDPOINTS_METHOD,
    KIND_END,
    KIND_HEADER,
    KIND_MESSAGE,
    PING_FRAME,
    PREFACE,
    RECEIVE_BYTES,
    FrameReader,
    encode_frame,
)
from genpin.v1 import direct_pb2, read_pb2

HANDSHAKE_SECONDS = 3.0
# A server of another cluster refuses a call with this header.
_CLUSTER_ID_HEADER = "genpin-cluster-id"


def split_address(address: str) -> tuple[str, int]:
    """Return the host and port of "host:port" or "[host]:port"."""
    host, _, port = address.rpartition(":")
    if not host or "/" in host or not port.isdecimal() or int(port) > 65535:
        raise ValueError(f'address {address!r} must have the form "host:port"')
    return host.strip("[]"), int(port)


def _receive_response(stream: socket.socket, reader: FrameReader) -> bytes:
    """Return the response of the one call that is in progress on stream."""
    while data := stream.recv(RECEIVE_BYTES):
        for kind, content in reader.add_bytes(data):
            if kind == KIND_END:
                raise convert_status(content)
            result = direct_pb2.CallResultBatch.FromString(content).results[0]
            if result.HasField("error"):
                raise convert_error(result.error)
            return result.response
    raise ConnectionError("the server closed the connection")


class Dialer:
    """The credentials and the cluster of one client."""

    def __init__(self, ca_file: str | Path | None, token: str | None, cluster_id: str | None = None):
        if token is not None and ca_file is None:
            raise ValueError("token requires ca_file: a token is sent only over TLS")
        self._headers = {} if token is None else {"authorization": f"Bearer {token}"}
        if cluster_id:
            self._headers[_CLUSTER_ID_HEADER] = cluster_id
        self._certificates = None
        self._tls = None
        if ca_file is not None:
            self._certificates = Path(ca_file).read_bytes()
            self._tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            self._tls.load_verify_locations(ca_file)
            self._tls.set_alpn_protocols(["h2"])  # the port is gRPC's, which accepts no other

    def open_stream(self, address: str, method: str) -> socket.socket:
        """Return a socket that carries the message frames of method. Raises OSError or GenpinError."""
        if _CLUSTER_ID_HEADER not in self._headers:
            [(response, _)] = self.fetch_endpoints(address, 1)
            self._headers.setdefault(_CLUSTER_ID_HEADER, response.cluster_id)
        return self._connect_stream(address, method)

    def fetch_endpoints(self, address: str, call_count: int) -> Iterator[tuple[read_pb2.Endpoints, float]]:
        """Call GetEndpoints repeatedly on one stream, and yield each response with its round trip in seconds."""
        reader = FrameReader()
        with self._connect_stream(address, ENDPOINTS_METHOD) as stream:
            stream.settimeout(HANDSHAKE_SECONDS)
            for call_id in range(1, call_count + 1):
                batch = direct_pb2.CallBatch(calls=[direct_pb2.Call(id=call_id, request=b"")])
                start_time = time.monotonic()
                stream.sendall(encode_frame(KIND_MESSAGE, batch.SerializeToString()))
                response = _receive_response(stream, reader)
                yield read_pb2.Endpoints.FromString(response), time.monotonic() - start_time

    def _connect_stream(self, address: str, method: str) -> socket.socket:
        host, port = split_address(address)
        stream = socket.create_connection((host, port), HANDSHAKE_SECONDS)
        try:
            stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if self._tls is not None:
                stream = self._tls.wrap_socket(stream, server_hostname=host)
            if self._exchange_prefaces(stream, method):
                return stream
        except BaseException:
            stream.close()
            raise
        stream.close()
        # Importing gRPC takes a tenth of a second and most clients never need it.
        from genpin._bridge import start_bridge

        return start_bridge(address, method, self._certificates, self._headers)

    def _exchange_prefaces(self, stream: socket.socket, method: str) -> bool:
        """Return whether the server offers method as a direct stream."""
        header = urlencode({":path": method} | self._headers).encode()
        try:
            stream.sendall(PREFACE + encode_frame(KIND_HEADER, header) + PING_FRAME)
            for expected_byte in PREFACE:
                if stream.recv(1) != bytes([expected_byte]):
                    return False
        except (ConnectionError, ssl.SSLEOFError):  # a proxy may reject the preface without an answer
            return False
        reader = FrameReader()
        while data := stream.recv(RECEIVE_BYTES):
            for kind, content in reader.add_bytes(data):
                if kind != KIND_END:
                    return True
                error = convert_status(content)
                if error.code == "UNIMPLEMENTED":
                    return False
                raise error
        raise ConnectionError("the server closed the connection")
