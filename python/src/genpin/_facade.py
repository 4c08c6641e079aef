"""The methods that the synchronous and the asyncio classes share."""

from collections.abc import Sequence
from pathlib import Path
from types import ModuleType
from typing import Any

import grpc

from genpin._operations import Call, Cluster, ProducerState, SessionState
from genpin._results import Context, Receipt

_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", -1),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 500),
]


class BaseClient:
    """Connections to one cluster."""

    _grpc_module: ModuleType

    def __init__(
        self,
        gateways: str | Sequence[str],
        *,
        ca_file: str | Path | None = None,
        token: str | None = None,
        timeout: float = 5.0,
    ):
        """Connect lazily to gateways ("host:port"). ca_file turns TLS on; timeout is in seconds per call."""
        if token is not None and ca_file is None:
            raise ValueError("token requires ca_file: a token is sent only over TLS")
        self._cluster = Cluster(gateways, timeout)
        self._credentials = None if ca_file is None else grpc.ssl_channel_credentials(Path(ca_file).read_bytes())
        self._metadata = () if token is None else (("authorization", f"Bearer {token}"),)
        self._channels: dict[str, Any] = {}

    def _start_call(self, call: Call) -> Any:
        """Return the response, or with asyncio an awaitable of it."""
        channel = self._channels.get(call.address)
        if channel is None:
            if self._credentials is None:
                channel = self._grpc_module.insecure_channel(call.address, _CHANNEL_OPTIONS)
            else:
                channel = self._grpc_module.secure_channel(call.address, self._credentials, _CHANNEL_OPTIONS)
            channel = self._channels.setdefault(call.address, channel)
        method = channel.unary_unary(call.method, type(call.request).SerializeToString, call.response_type.FromString)
        return method(call.request, timeout=call.timeout_seconds, metadata=self._metadata)


class BaseSession:
    """Reads that never go backwards."""

    _state: SessionState

    def observe(self, source: Context | Receipt) -> None:
        """Make later reads see at least the generation of a receipt or of another answer."""
        self._state.observe(source)


class BaseProducer:
    """The only writer of one stream."""

    _state: ProducerState

    @property
    def checkpoint(self) -> bytes:
        """The source position of the last saved transaction; continue the source after it."""
        return self._state.stream.source_checkpoint
