"""The methods that the synchronous and the asyncio classes share."""

from collections.abc import Iterable, Sequence
from pathlib import Path

from genpin._dialer import Dialer
from genpin._document_cache import DocumentCache
from genpin._drivers import LoopDriver, PollDriver
from genpin._fork import STATE_LOCK, get_fork_count
from genpin._operations import Cluster, SessionState, SnapshotState
from genpin._producer import ProducerState
from genpin._results import Context, Receipt


class BaseClient:
    """Connections to one cluster."""

    def __init__(
        self,
        gateways: str | Sequence[str],
        *,
        ca_file: str | Path | None = None,
        token: str | None = None,
        timeout: float = 5.0,
        cluster_id: str | None = None,
        max_staleness: float | None = None,
        document_cache: DocumentCache | None = None,
    ):
        """Connect lazily to gateways ("host:port"). ca_file turns TLS on; timeout is in seconds per call.

        Only servers of cluster_id accept the calls. It defaults to that of the first gateway that answers.
        List the gateways of every site; the client prefers the nearest. max_staleness, in seconds, applies to every
        read that states none and has no lease. A read with max_staleness=0 then gets the newest generation.
        By default, all clients of the process share a document_cache of 64 MiB.

        timeout includes connecting, retries, and waiting for an earlier call on the same producer or snapshot. It can
        be math.inf. If the upload of an append takes longer, repeating the call continues it.

        Calls travel on direct streams, which ignore grpc_proxy and https_proxy. Through a proxy that speaks only HTTP/2
        the client uses gRPC, which is slower, and which a process cannot use if its parent did before the fork.
        """
        self._dialer = Dialer(ca_file, token, cluster_id)
        self._cluster = Cluster(gateways, timeout, max_staleness, document_cache)
        self._fork_count = get_fork_count()
        self._reset_connections()

    def _reset_connections(self) -> None:
        raise NotImplementedError

    def _list_drivers(self) -> Iterable[PollDriver | LoopDriver]:
        raise NotImplementedError

    def _drop_inherited_connections(self) -> None:
        """Leave to the parent process the connections that it has opened."""
        if self._fork_count == get_fork_count():
            return
        with STATE_LOCK:
            if self._fork_count != get_fork_count():
                for driver in self._list_drivers():
                    driver.close_sockets()
                self._reset_connections()
                self._fork_count = get_fork_count()


class BaseSession:
    """Reads that never go backwards."""

    _state: SessionState

    def observe(self, source: Context | Receipt) -> None:
        """Make later reads see at least the generation of a receipt or of another answer."""
        self._state.observe(source)

    @property
    def token(self) -> str:
        """The token with which another process continues this session; empty while it has seen nothing."""
        return self._state.token


class BaseSnapshot:
    """Reads at one generation."""

    _state: SnapshotState

    @property
    def lease_token(self) -> str:
        """The token with which another process reads at this generation; empty before the first read."""
        return self._state.lease_token


class BaseProducer:
    """The only writer of one stream."""

    _state: ProducerState

    @property
    def checkpoint(self) -> bytes:
        """The source position of the last saved transaction; continue the source after it."""
        return self._state.checkpoint
