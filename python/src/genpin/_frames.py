"""The encoding of a direct stream, which internal/direct defines."""

import socket
import struct

from genpin.v1 import direct_pb2

PREFACE = b"genpin direct stream 1\r\n"
KIND_HEADER = 1
KIND_MESSAGE = 2
KIND_END = 3
RECEIVE_BYTES = 1 << 16
APPEND_METHOD = "/genpin.v1.AppendService/Append"
ENDPOINTS_METHOD = "/genpin.v1.ReadService/GetEndpoints"
READ_METHOD = "/genpin.v1.ReadService/StreamContexts"

_HEADER = struct.Struct(">BI")


def encode_frame(kind: int, content: bytes) -> bytes:
    """Return one frame."""
    return _HEADER.pack(kind, len(content)) + content


PING_FRAME = encode_frame(KIND_MESSAGE, direct_pb2.CallBatch(calls=[direct_pb2.Call()]).SerializeToString())


class BridgeSocket(socket.socket):
    """A socket whose frames a local thread forwards over gRPC."""


class FrameReader:
    """Splits received bytes into frames."""

    def __init__(self) -> None:
        self._buffer = bytearray()

    def add_bytes(self, data: bytes) -> list[tuple[int, bytes]]:
        """Return the kind and content of each frame that data completes."""
        buffer = self._buffer
        buffer += data
        frames = []
        while len(buffer) >= _HEADER.size:
            kind, size = _HEADER.unpack_from(buffer)
            end = _HEADER.size + size
            if len(buffer) < end:
                break
            frames.append((kind, bytes(memoryview(buffer)[_HEADER.size : end])))
            del buffer[:end]
        return frames
