"""Runs calls over connections. A driver waits for the sockets and for the time, with poll or with an event loop."""

import math
from typing import Protocol

from genpin._call import Call
from genpin._connection import Connection
from genpin._dialer import Dialer
from genpin._discovery import OutboxPool
from genpin._endpoints import Endpoint
from genpin._errors import GenpinError, convert_error, new_closed_error, new_connection_error
from genpin._frames import APPEND_METHOD, READ_METHOD
from genpin._leader_check import LEADER_CHECK_DELAY_SECONDS, create_leader_check, get_leader_address
from genpin._sites import advance_survey, maybe_start_survey
from genpin._throttle import Throttle

# A connection that owes results gets a ping after this much silence.
PING_DELAY_SECONDS = 0.1
# If the ping gets no answer, a connection for appends is replaced, and one for reads is checked. The timeout doubles
# for each replacement in a row.
PING_TIMEOUT_SECONDS = 0.5
_CHECK_TIMEOUT_SECONDS = 8.0
_MAX_DOUBLING_COUNT = 4
# The rate that is assumed for a repeated append whose progress is not visible. It halves with each one that expires.
_INITIAL_UPLOAD_BYTES_PER_SECOND = 64 << 10
_MAX_HALVING_COUNT = 6
_MAX_TIMEOUT_MS = 2**32 - 1
# Timers that are closer together than this are handled in one pass over all calls.
_TIMER_RESOLUTION_SECONDS = 0.001


class Link:
    """A connection with the attempts that await its results."""

    def __init__(self, connection: Connection, endpoint: Endpoint, method: str):
        self.connection = connection
        self.endpoint = endpoint
        self.method = method
        self.attempts: dict[int, tuple[Call, float, bool]] = {}
        """By id: the call, the time at which it was sent, and whether the attempt is a probe."""
        self.is_closed = False
        """Events of the same poll may still name a link that another has closed."""
        self.is_watched_for_writing = False
        self.activity_time = 0.0
        self.is_pinged = False
        self.throttle = Throttle()
        self.check: Link | None = None
        """A new connection with only a ping. However busy a gateway is, it answers this link's own ping first."""
        self.checked: Link | None = None
        """The link whose check this one is."""
        self._replaces_silent_link = endpoint.silent_connection_count > 0

    def get_hidden_upload_seconds(self, call: Call) -> float:
        """Return how long the upload of call may take without visible progress, over gRPC or in a proxy's buffer."""
        if self.method != APPEND_METHOD:
            return 0
        halving_count = min(self.endpoint.expired_upload_count, _MAX_HALVING_COUNT)
        # Without visible progress call is hedged, so a copy for each endpoint may share the link.
        return len(call.request) * len(call.pool.endpoints) / (_INITIAL_UPLOAD_BYTES_PER_SECOND >> halving_count)

    def record_expiry(self, call: Call) -> None:
        """Note that an attempt of call has ended by a timeout, perhaps during its upload."""
        if self.method == APPEND_METHOD and not call.is_single_attempt:
            self.endpoint.expired_upload_count += 1

    def record_answer(self, latency: float) -> None:
        """Note a successful attempt. A latency below the timeout of a ping shows that uploads need no allowance."""
        if self.method == APPEND_METHOD:
            self.endpoint.expired_upload_count = 0
        if latency < PING_TIMEOUT_SECONDS:
            self._replaces_silent_link = False

    def record_activity(self, now: float) -> None:
        """Restart the measurement of silence."""
        self.activity_time = now
        self.is_pinged = False

    def get_silence_deadline(self) -> float:
        """Return when the link needs a ping or, if it has got one, a replacement."""
        if not self.attempts or self.connection.is_dialing:
            return math.inf
        if self.check is not None:
            return self.activity_time + _CHECK_TIMEOUT_SECONDS
        if not self.is_pinged:
            return max(self.activity_time + PING_DELAY_SECONDS, self.throttle.quiet_until)
        doubling_count = min(self.endpoint.silent_connection_count, _MAX_DOUBLING_COUNT)
        deadline = self.activity_time + PING_TIMEOUT_SECONDS * (1 << doubling_count)
        if self._replaces_silent_link:  # the ping may wait behind an upload again
            deadline += sum(self.get_hidden_upload_seconds(call) for call, _, _ in self.attempts.values())
        return deadline


class Watcher(Protocol):
    """The driver's set of sockets."""

    def watch_link(self, link: Link) -> None:
        """Report when link's socket is readable and, if is_watched_for_writing is set, writable."""

    def unwatch_link(self, link: Link) -> None:
        """Stop reporting on link's socket, which is about to be closed."""


class Multiplexer:
    """The connections of one thread or event loop. The driver calls flush after one or more of the other methods."""

    def __init__(self, dialer: Dialer, watcher: Watcher):
        self._dialer = dialer
        self._watcher = watcher
        self._links: dict[tuple[Endpoint, str], Link] = {}
        self._unflushed_links: list[Link] = []
        self._calls: set[Call] = set()
        self._last_attempt_id = 0
        self.wake_time = math.inf
        """No later than the time at which handle_time has work to do."""

    def start_call(self, call: Call, now: float) -> None:
        """Queue the first attempt of call."""
        self._calls.add(call)
        maybe_start_survey(self._dialer, call.pool, now)
        is_read = call.method == READ_METHOD
        if is_read and self._unflushed_links:  # reads that start together share a message
            call.preferred = self._unflushed_links[0].endpoint.address
        if call.method == APPEND_METHOD:  # a repetition continues an upload that needs longer than one timeout
            for link in self._links.values():
                if link.method == APPEND_METHOD and self._find_predecessor(link, call):
                    call.preferred = link.endpoint.address
        if call.stream:
            call.leader_check_time = now + LEADER_CHECK_DELAY_SECONDS
            self.wake_time = min(self.wake_time, call.leader_check_time)
        endpoint = call.start(now)
        self._advance_call(call, endpoint, now)
        if is_read and endpoint is not None and (probed := call.pool.pick_probe(now, endpoint)):
            self._send_attempt(call, probed, now, is_probe=True)

    def abandon_call(self, call: Call) -> None:
        """Make no further attempt of call."""
        self._calls.discard(call)

    def _advance_call(self, call: Call, endpoint: Endpoint | None, now: float) -> None:
        """Carry out what call has just decided."""
        if call.outcome is not None:
            self._calls.discard(call)
            call.end_time = now
            if call.on_end is not None:
                call.on_end()
            return
        if call.wake_time < self.wake_time:
            self.wake_time = call.wake_time
        if endpoint is not None:
            self._send_attempt(call, endpoint, now, is_probe=False)

    def _send_attempt(self, call: Call, endpoint: Endpoint, now: float, is_probe: bool) -> None:
        link = self._links.get((endpoint, call.method))
        if link is None:
            try:
                link = Link(Connection(self._dialer, endpoint.address, call.method), endpoint, call.method)
            except GenpinError as error:
                self._fail_attempt(call, endpoint, is_probe, error, now)
                return
            self._links[endpoint, call.method] = link
            self._watcher.watch_link(link)
        is_silent = link.is_pinged or (bool(link.attempts) and now > link.activity_time + PING_DELAY_SECONDS)
        if link.throttle.should_withhold(is_probe or call.has_several_attempts, len(link.attempts), is_silent, now):
            if not is_probe:
                self._advance_call(call, call.handle_withholding(endpoint, now), now)
            return
        if not link.attempts:
            link.record_activity(now)
            self.wake_time = min(self.wake_time, now + PING_DELAY_SECONDS)
        if call.method == APPEND_METHOD and (attempt_id := self._find_predecessor(link, call)):
            link.attempts[attempt_id] = (call, now, False)
            call.earlier_attempt_count -= 1
            return
        self._last_attempt_id += 1
        link.attempts[self._last_attempt_id] = (call, now, is_probe)
        timeout_seconds = call.server_deadline - now
        if endpoint.is_bridged and not call.is_single_attempt:  # gRPC's timeout includes the upload
            timeout_seconds += link.get_hidden_upload_seconds(call)
        timeout_ms = int(min(max(timeout_seconds * 1000, 1), _MAX_TIMEOUT_MS))
        link.connection.add_call(self._last_attempt_id, timeout_ms, call.request, now)
        if link not in self._unflushed_links:
            self._unflushed_links.append(link)

    def _find_predecessor(self, link: Link, call: Call) -> int:
        """Return the id of an attempt on link that an ended call has left with the request of call, or 0."""
        for attempt_id, (earlier, _, _) in link.attempts.items():
            if earlier not in self._calls and earlier.request == call.request:
                return attempt_id
        return 0

    def _fail_attempt(self, call: Call, endpoint: Endpoint, is_probe: bool, error: GenpinError, now: float) -> None:
        if not is_probe and call in self._calls:
            self._advance_call(call, call.handle_error(endpoint, error, now), now)
        if error.code in ("UNAVAILABLE", "UNIMPLEMENTED"):  # a node of another role answers UNIMPLEMENTED
            self._refresh_addresses(call, now)

    def _refresh_addresses(self, call: Call, now: float) -> None:
        """Update the pool of a failed or late call concurrently with its retries."""
        advance_survey(call.pool, now)
        if isinstance(call.pool, OutboxPool) and (refresh_call := call.pool.create_refresh_call(now)):
            self.start_call(refresh_call, now)

    def _check_leader(self, append: Call, now: float) -> None:
        """Send a late append to its stream's leader too, if that has changed."""
        check = create_leader_check(append, now)
        if check is None:
            return

        def follow_leader() -> None:
            if append in self._calls:
                leader = append.handle_leader(get_leader_address(check), check.end_time)
                self._advance_call(append, leader, check.end_time)

        check.on_end = follow_leader
        self.start_call(check, now)

    def flush(self, now: float) -> None:
        """Send the queued attempts."""
        while self._unflushed_links:
            link = self._unflushed_links.pop()
            try:
                link.connection.flush()
            except GenpinError as error:
                self._fail_link(link, error, now)
                continue
            if link.connection.is_blocked != link.is_watched_for_writing:
                link.is_watched_for_writing = link.connection.is_blocked
                self._watcher.watch_link(link)

    def handle_writable(self, link: Link, now: float) -> None:
        """Continue a large request. That the peer takes it shows that it is alive."""
        if link.is_closed:
            return
        if link.method == APPEND_METHOD:
            for call, _, _ in link.attempts.values():
                call.record_upload_progress(now)
        self._schedule_flush(link, now)

    def _schedule_flush(self, link: Link, now: float) -> None:
        link.record_activity(now)
        if link not in self._unflushed_links:
            self._unflushed_links.append(link)

    def handle_readable(self, link: Link, now: float) -> None:
        """Receive results, or finish connecting."""
        if link.is_closed:
            return
        link.record_activity(now)
        try:
            if link.connection.is_dialing:
                self._finish_dial(link, now)
                return
            batch = link.connection.receive_results()
        except GenpinError as link_error:
            self._fail_link(link, link_error, now)
            return
        results = batch.results[:]
        if link.checked is not None:
            if results:
                self._replace_silent_link(link.checked, now)
            return
        self._end_check(link)
        link.throttle.record_results(len(results), batch.is_overloaded, len(link.attempts), now)
        link.endpoint.silent_connection_count = 0
        if link.attempts:
            self.wake_time = min(self.wake_time, now + PING_DELAY_SECONDS)
        for result in results:
            attempt = link.attempts.pop(result.id, None)
            if attempt is None:  # the answer to a ping
                continue
            call, send_time, is_probe = attempt
            if result.HasField("error"):
                error = convert_error(result.error)
                if error.code == "DEADLINE_EXCEEDED" and link.endpoint.is_bridged:
                    link.record_expiry(call)
                self._fail_attempt(call, link.endpoint, is_probe, error, now)
                continue
            link.record_answer(now - send_time)
            link.endpoint.reads_other_sites = batch.reads_other_sites
            call.pool.record_answer(link.endpoint, now - send_time, now, call.is_local)
            if call in self._calls:
                call.outcome = result.response
                self._advance_call(call, None, now)

    def _finish_dial(self, link: Link, now: float) -> None:
        self._watcher.unwatch_link(link)
        try:
            link.connection.finish_dial()
        finally:
            self._watcher.watch_link(link)
        link.endpoint.is_bridged = link.connection.is_bridged
        self.wake_time = min(self.wake_time, now + PING_DELAY_SECONDS)
        self._schedule_flush(link, now)

    def _close_link(self, link: Link) -> None:
        del self._links[link.endpoint, link.method]
        self._end_check(link)
        self._close_connection(link)

    def _close_connection(self, link: Link) -> None:
        link.is_closed = True
        if link in self._unflushed_links:
            self._unflushed_links.remove(link)
        self._watcher.unwatch_link(link)
        link.connection.close()

    def _fail_link(self, link: Link, error: GenpinError, now: float) -> None:
        link = link.checked or link
        self._close_link(link)
        for call, _, is_probe in link.attempts.values():
            self._fail_attempt(call, link.endpoint, is_probe, error, now)

    def _replace_silent_link(self, link: Link, now: float) -> None:
        link.endpoint.silent_connection_count += 1
        link.record_expiry(next(iter(link.attempts.values()))[0])
        self._fail_link(link, new_connection_error(link.endpoint.address, "a ping got no answer"), now)

    def _start_check(self, link: Link, now: float) -> None:
        try:
            link.check = Link(Connection(self._dialer, link.endpoint.address, link.method), link.endpoint, link.method)
        except GenpinError as error:
            self._fail_link(link, error, now)
            return
        link.check.checked = link
        link.check.connection.add_ping()
        self._watcher.watch_link(link.check)

    def _end_check(self, link: Link) -> None:
        if link.check is not None:
            self._close_connection(link.check)
            link.check = None

    def handle_time(self, poll_time: float, now: float) -> None:
        """Do what was due at poll_time, up to which the driver has reported the readable sockets.

        A busy process can get here much later, and its own delay says nothing about a server.
        """
        for link in [link for link in self._links.values() if link.get_silence_deadline() <= poll_time]:
            if link.is_pinged and link.method == READ_METHOD and link.check is None:
                self._start_check(link, now)
            elif link.is_pinged:
                self._replace_silent_link(link, now)
            else:
                link.connection.add_ping()
                self._schedule_flush(link, now)
                link.is_pinged = True
        for call in [call for call in self._calls if call.wake_time <= poll_time]:
            self._advance_call(call, call.handle_time(now), now)
            self._refresh_addresses(call, now)
        for call in [call for call in self._calls if call.leader_check_time <= poll_time]:
            self._check_leader(call, now)
        wake_times = [min(call.wake_time, call.leader_check_time) for call in self._calls]
        wake_times += [link.get_silence_deadline() for link in self._links.values()]
        self.wake_time = max(min(wake_times, default=math.inf), now + _TIMER_RESOLUTION_SECONDS)

    def close(self) -> None:
        """Close the connections and fail the calls."""
        for link in list(self._links.values()):
            self._close_link(link)
        for call in list(self._calls):
            call.outcome = new_closed_error()
            self._advance_call(call, None, 0.0)

    def close_sockets(self) -> None:
        """Close the connections without using the watcher, whose event loop is closed or belongs to another process."""
        for link in list(self._links.values()):
            link.connection.close()
            if link.check is not None:
                link.check.connection.close()
