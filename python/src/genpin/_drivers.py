"""The ways to wait for a Multiplexer: with poll in the calling thread or in a shared one, and in an event loop."""

import asyncio
import contextlib
import math
import selectors
import socket
import threading
import time
from collections import deque

from genpin._call import Call
from genpin._dialer import Dialer
from genpin._errors import new_closed_error
from genpin._frames import RECEIVE_BYTES
from genpin._multiplexer import Link, Multiplexer

_MAX_POLL_SECONDS = 60.0
_THREAD_GRACE_SECONDS = 0.1
# Unlike epoll and kqueue, these keep no state in the kernel, which a forked child would share. Windows has no poll.
_Selector = getattr(selectors, "PollSelector", selectors.SelectSelector)


class PollDriver:
    """Runs the calls of one thread at a time."""

    def __init__(self, dialer: Dialer):
        self.multiplexer = Multiplexer(dialer, self)
        self._selector: selectors.BaseSelector = _Selector()

    def watch_link(self, link: Link) -> None:
        """See Watcher."""
        descriptor = link.connection.socket.fileno()
        events = selectors.EVENT_READ | (selectors.EVENT_WRITE if link.is_watched_for_writing else 0)
        update = self._selector.modify if descriptor in self._selector.get_map() else self._selector.register
        update(descriptor, events, link)

    def unwatch_link(self, link: Link) -> None:
        """See Watcher."""
        self._selector.unregister(link.connection.socket.fileno())

    def run_call(self, call: Call) -> None:
        """Return once call has an outcome."""
        now = time.monotonic()
        self.multiplexer.start_call(call, now)
        self.multiplexer.flush(now)
        while call.outcome is None:
            now = self._handle_events(now)
            self.multiplexer.flush(now)

    def _handle_events(self, now: float) -> float:
        """Wait for a socket or timer, handle it, and return the time."""
        multiplexer = self.multiplexer
        wait_seconds = min(max(multiplexer.wake_time - now, 0), _MAX_POLL_SECONDS)
        events = self._selector.select(wait_seconds)
        poll_time = now if events else now + wait_seconds
        now = time.monotonic()
        for key, mask in events:
            if key.data is None:
                self._handle_signal()
                continue
            if mask & selectors.EVENT_WRITE:
                multiplexer.handle_writable(key.data, now)
            if mask & selectors.EVENT_READ:
                multiplexer.handle_readable(key.data, now)
        if poll_time >= multiplexer.wake_time:
            multiplexer.handle_time(min(poll_time, now), now)
        return now

    def _handle_signal(self) -> None:
        """Read a socket that a subclass has registered without a link."""

    def close_sockets(self) -> None:
        """See Multiplexer.close_sockets."""
        self.multiplexer.close_sockets()


class ThreadDriver(PollDriver):
    """Runs the calls of any number of threads in a thread of its own.

    Each socket call passes the interpreter lock on, which costs more than the call, so reads share them.
    """

    def __init__(self, dialer: Dialer):
        super().__init__(dialer)
        self._new_calls: deque[Call] = deque()
        self._is_signaled = False
        self._is_stopped = False
        self._signal, self._notifier = socket.socketpair()
        self._selector.register(self._signal, selectors.EVENT_READ)
        threading.Thread(target=self._serve_calls, name="genpin-io", daemon=True).start()

    def run_call(self, call: Call) -> None:
        """Return once call has an outcome."""
        ended = threading.Lock()
        ended.acquire()
        call.on_end = ended.release
        self._new_calls.append(call)
        if self._is_stopped:
            raise new_closed_error()
        if not self._is_signaled:
            self._is_signaled = True
            self._notify()
        # The driver ends the call at its deadline. This timeout matters only if the driver's thread has failed.
        timeout = min(max(call.deadline - time.monotonic(), 0) + _THREAD_GRACE_SECONDS, threading.TIMEOUT_MAX)
        if not ended.acquire(timeout=timeout) and call.outcome is None:
            raise call.get_timeout_error()

    def stop(self) -> None:
        """Make the thread close the connections, fail the calls and end."""
        self._is_stopped = True
        self._notify()

    def _notify(self) -> None:
        with contextlib.suppress(OSError):  # the thread has ended
            self._notifier.send(b"\0")

    def _handle_signal(self) -> None:
        self._signal.recv(RECEIVE_BYTES)
        self._is_signaled = False

    def _serve_calls(self) -> None:
        is_last_pass = False
        try:
            while not is_last_pass:
                self._handle_events(time.monotonic())
                is_last_pass = self._is_stopped
                now = time.monotonic()
                while self._new_calls:
                    self.multiplexer.start_call(self._new_calls.popleft(), now)
                self.multiplexer.flush(now)
        finally:
            self.multiplexer.close()
            self.close_sockets()

    def close_sockets(self) -> None:
        """See Multiplexer.close_sockets."""
        super().close_sockets()
        self._signal.close()
        self._notifier.close()


class LoopDriver:
    """Runs the calls of one event loop. Those that start in the same iteration are sent together."""

    def __init__(self, dialer: Dialer, loop: asyncio.AbstractEventLoop):
        self.multiplexer = Multiplexer(dialer, self)
        self._loop = loop
        self._is_flush_scheduled = False
        self._timer: asyncio.TimerHandle | None = None
        self._timer_time = math.inf

    def watch_link(self, link: Link) -> None:
        """See Watcher."""
        descriptor = link.connection.socket.fileno()
        self._loop.add_reader(descriptor, self._handle_readable, link)
        if link.is_watched_for_writing:
            self._loop.add_writer(descriptor, self._handle_writable, link)
        else:
            self._loop.remove_writer(descriptor)

    def unwatch_link(self, link: Link) -> None:
        """See Watcher."""
        self._loop.remove_reader(link.connection.socket.fileno())
        self._loop.remove_writer(link.connection.socket.fileno())

    def close_sockets(self) -> None:
        """See Multiplexer.close_sockets."""
        self.multiplexer.close_sockets()

    async def run_call(self, call: Call) -> None:
        """Return once call has an outcome."""
        ended: asyncio.Future[None] = self._loop.create_future()
        call.on_end = lambda: None if ended.cancelled() else ended.set_result(None)
        self.multiplexer.start_call(call, time.monotonic())
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._handle_new_calls)
        try:
            await ended
        finally:
            self.multiplexer.abandon_call(call)

    def _handle_new_calls(self) -> None:
        self._is_flush_scheduled = False
        self._flush(time.monotonic())

    def _handle_readable(self, link: Link) -> None:
        now = time.monotonic()
        self.multiplexer.handle_readable(link, now)
        self._flush(now)

    def _handle_writable(self, link: Link) -> None:
        now = time.monotonic()
        self.multiplexer.handle_writable(link, now)
        self._flush(now)

    def _handle_timer(self) -> None:
        # A timer runs after the callbacks of the sockets that were readable when the loop last polled.
        self._timer = self._loop.call_later(0, self._handle_due_work, time.monotonic())

    def _handle_due_work(self, poll_time: float) -> None:
        now = time.monotonic()
        self._timer_time = math.inf
        self.multiplexer.handle_time(poll_time, now)
        self._flush(now)

    def _flush(self, now: float) -> None:
        self.multiplexer.flush(now)
        if self.multiplexer.wake_time < self._timer_time:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_time = self.multiplexer.wake_time
            self._timer = self._loop.call_later(self._timer_time - now, self._handle_timer)
