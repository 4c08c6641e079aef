"""Faults between a client and the test cluster."""

import math
import os
import signal
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, Self


def is_stopped(process_id: int) -> bool:
    return all("State:\tT" in path.read_text() for path in Path(f"/proc/{process_id}/task").glob("*/status"))


@contextmanager
def pause_nodes(cluster: dict[str, Any], prefix: str) -> Iterator[None]:
    process_ids = [process_id for name, process_id in cluster["process_ids"].items() if name.startswith(prefix)]
    assert process_ids
    for process_id in process_ids:
        os.kill(process_id, signal.SIGSTOP)
    try:
        # kill returns before the threads have stopped, and a read takes less than a millisecond.
        while not all(map(is_stopped, process_ids)):
            time.sleep(0.001)
        yield
    finally:
        for process_id in process_ids:
            os.kill(process_id, signal.SIGCONT)


class Proxy:
    """Forwards TCP connections to one node of the test cluster."""

    def __init__(self, target: str, *, requires_http2: bool = False):
        self.connection_count = 0
        self.silent_connection_count = 0
        """This many of the first connections drop all data."""
        self.response_delay_seconds = 0.0
        self.request_byte_count = 0
        self.request_bytes_per_second = math.inf
        host, _, port = target.rpartition(":")
        self._target = (host, int(port))
        self._requires_http2 = requires_http2
        self._listener = socket.create_server(("127.0.0.1", 0))
        self._listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        self.address = f"127.0.0.1:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def _accept_connections(self) -> None:
        with suppress(OSError):
            while True:
                client, _ = self._listener.accept()
                self.connection_count += 1
                threading.Thread(target=self._serve_client, args=(client, self.connection_count), daemon=True).start()

    def _serve_client(self, client: socket.socket, number: int) -> None:
        with client, socket.create_connection(self._target) as server:
            if self._requires_http2 and client.recv(1, socket.MSG_PEEK) != b"P":
                return
            responses = threading.Thread(target=self._copy_bytes, args=(server, client, number, False), daemon=True)
            responses.start()
            self._copy_bytes(client, server, number, True)
            responses.join()

    def _copy_bytes(self, source: socket.socket, destination: socket.socket, number: int, is_request: bool) -> None:
        with suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while data := source.recv(1 << 16):
                if is_request:
                    self.request_byte_count += len(data)
                    time.sleep(len(data) / self.request_bytes_per_second)
                else:
                    time.sleep(self.response_delay_seconds)
                if number > self.silent_connection_count:
                    destination.sendall(data)
            destination.shutdown(socket.SHUT_WR)
