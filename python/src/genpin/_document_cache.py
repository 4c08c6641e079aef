"""Keeps the documents that searches have returned, so that a gateway sends each text once.

DocumentCache in read.proto describes the protocol.
"""

import secrets
import sys
import time
from collections import deque
from dataclasses import dataclass, field

from genpin._fork import STATE_LOCK, get_fork_count
from genpin.v1 import read_pb2

DEFAULT_LIMIT_BYTES = 64 << 20
# An epoch ends when it has received this fraction of the limit.
_EPOCHS_PER_LIMIT = 64
# The oldest bodies that exceed the limit less this many epochs are withdrawn from the gateways, so that they are not
# evicted while a read that refers to them is in flight.
_RESERVED_EPOCH_COUNT = 8
# Far below the 32,768 epochs that a gateway can tell apart.
_MAX_EPOCH_COUNT = 4096
# The cache does not learn of deletions, so it forgets everything at the first search after this time.
_MAX_AGE_SECONDS = 3600
# About the memory of an entry's objects, and of each of its labels.
_BODY_OVERHEAD_BYTES = 600
_LABEL_OVERHEAD_BYTES = 64

Key = tuple[int, str, int]
"""The history id, the document's id and its written generation, which name one immutable value."""


@dataclass(slots=True)
class _Epoch:
    keys: set[Key] = field(default_factory=set)
    size_bytes: int = 0


@dataclass(slots=True)
class Body:
    """What a document has besides its id and score. Nothing may modify it or give its containers to a caller."""

    text: str
    labels: list[str]
    encoded_properties: bytes


class DocumentCache:
    """The texts, labels and properties of recent search results, within limit_bytes. With 0 it keeps nothing.

    It changes no answer. Threads, event loops and clients of different clusters can share it.
    A body that has not been received for an hour is removed by the next search.
    """

    def __init__(self, limit_bytes: int = DEFAULT_LIMIT_BYTES):
        if isinstance(limit_bytes, bool) or not isinstance(limit_bytes, int) or limit_bytes < 0:
            raise ValueError(f"limit_bytes is {limit_bytes!r}: expected an integer that is not negative")
        self._limit_bytes = limit_bytes
        self._entries: dict[Key, tuple[Body, int, _Epoch]] = {}
        self._epochs = deque([_Epoch()])
        self._first_epoch = 0
        self._size_bytes = 0
        self._fork_count = -1
        self._id = 0
        self._expiry_time = time.monotonic() + _MAX_AGE_SECONDS
        self._state = read_pb2.DocumentCache()

    def get_state(self) -> read_pb2.DocumentCache:
        """Return what a request says about the cache. The caller must not modify it."""
        if self._limit_bytes and self._fork_count != get_fork_count():  # a forked copy receives other bodies
            with STATE_LOCK:
                self._id = secrets.randbits(64) | 1
                self._fork_count = get_fork_count()
                self._update_state()
        if self._limit_bytes and time.monotonic() >= self._expiry_time:
            self._evict_all_epochs()
        return self._state

    def _evict_all_epochs(self) -> None:
        with STATE_LOCK:
            self._expiry_time = time.monotonic() + _MAX_AGE_SECONDS
            self._epochs.append(_Epoch())
            while len(self._epochs) > 1:
                self._evict_oldest_epoch()
            self._update_state()

    def _update_state(self) -> None:
        excess_bytes = self._size_bytes - self._limit_bytes // _EPOCHS_PER_LIMIT * (
            _EPOCHS_PER_LIMIT - _RESERVED_EPOCH_COUNT
        )
        held_count = len(self._epochs)
        for epoch in self._epochs:
            if held_count == 1 or (excess_bytes <= 0 and held_count <= _MAX_EPOCH_COUNT - _RESERVED_EPOCH_COUNT):
                break
            excess_bytes -= epoch.size_bytes
            held_count -= 1
        end = self._first_epoch + len(self._epochs)
        self._state = read_pb2.DocumentCache(
            id=self._id, epoch=(end - 1) % 2**32, oldest_epoch=(end - held_count) % 2**32
        )

    def load_body(self, key: Key) -> Body | None:
        """Return the body under key, or None."""
        entry = self._entries.get(key)
        return None if entry is None else entry[0]

    def store_bodies(self, bodies: list[tuple[Key, Body]]) -> None:
        """Keep bodies in the current epoch, and evict the oldest epochs beyond the limit."""
        with STATE_LOCK:
            for key, body in bodies:
                self._store_body(key, body)
            if self._epochs[-1].size_bytes > self._limit_bytes // _EPOCHS_PER_LIMIT:
                self._epochs.append(_Epoch())
                self._update_state()
            while self._size_bytes > self._limit_bytes or len(self._epochs) > _MAX_EPOCH_COUNT:
                self._evict_oldest_epoch()

    def _store_body(self, key: Key, body: Body) -> None:
        size_bytes = _BODY_OVERHEAD_BYTES + sys.getsizeof(body.text) + len(body.encoded_properties)
        size_bytes += _LABEL_OVERHEAD_BYTES * len(body.labels) + sum(map(len, body.labels))
        if previous := self._entries.get(key):
            _, previous_bytes, epoch = previous
            epoch.keys.remove(key)
            epoch.size_bytes -= previous_bytes
            self._size_bytes -= previous_bytes
        current = self._epochs[-1]
        self._entries[key] = (body, size_bytes, current)
        current.keys.add(key)
        current.size_bytes += size_bytes
        self._size_bytes += size_bytes

    def _evict_oldest_epoch(self) -> None:
        oldest = self._epochs.popleft()
        self._first_epoch += 1
        self._size_bytes -= oldest.size_bytes
        for key in oldest.keys:
            del self._entries[key]


DEFAULT_CACHE = DocumentCache()
