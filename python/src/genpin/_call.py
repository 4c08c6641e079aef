"""When one call is sent, hedged, retried and failed. There is no clock and no I/O here."""

import math
from collections.abc import Callable

from genpin._endpoints import Endpoint, EndpointPool
from genpin._errors import GenpinError, new_timeout_error
from genpin._frames import READ_METHOD
from genpin._throttle import new_throttle_error

RETRY_DELAY_SECONDS = 0.02
# The server's deadline is earlier than the caller's by up to this much, so that its error arrives in time.
_MAX_RESPONSE_MARGIN_SECONDS = 0.1
# From this age on, a hedge away from servers that have answered nothing meanwhile costs no token.
_STALL_SECONDS = 0.25
# A call that has used this share of its timeout is hedged on a budget of its own.
_URGENT_TIMEOUT_SHARE = 0.25
# This many gateways may report a failure that could be a store's before the read fails.
_MAX_REJECTION_COUNT = 3
_REJECTION_REASONS = ("STORE_UNAVAILABLE", "STORE_LAGGING", "STALENESS_EXCEEDED", "GENERATION_NOT_PUBLISHED")


def _get_specificity(error: GenpinError) -> int:
    """Rank errors by how much they say about the cause."""
    return bool(error.reason) + (error.reason in _REJECTION_REASONS) + (error.code != "DEADLINE_EXCEEDED")


class Call:
    """One idempotent request. The methods that take `now` return the endpoint that must get an attempt, if any."""

    def __init__(self, pool: EndpointPool, method: str, request: bytes, deadline: float, preferred: str = ""):
        self.pool = pool
        self.method = method
        self.request = request
        self.preferred = preferred
        self.is_local = False
        """Whether this is a read with a lease or a max_staleness."""
        self.is_repeatable = True
        """False for a request that is not idempotent, which gets only one attempt."""
        self.stream = ""
        """The stream of a producer's append."""
        self.leader_check_time = math.inf
        """When to ask another site for the leader of stream."""
        self.end_time = 0.0
        self.outcome: bytes | GenpinError | None = None
        """The encoded response or the error, once the call has ended."""
        self.on_end: Callable[[], object] | None = None
        self.wake_time = deadline
        """When handle_time must be called."""
        self.server_deadline = deadline
        self.deadline = deadline
        self.attempt_count = 0
        self.earlier_attempt_count = 0
        """The attempts of earlier calls with the same request, except those that this call has continued."""
        self._start_time = 0.0
        self._awaited: list[Endpoint] = []
        self._failed: list[Endpoint] = []
        self._rejection_count = 0
        self._last_error: GenpinError | None = None

    @property
    def is_single_attempt(self) -> bool:
        """Whether the request was sent once, by this call and the earlier ones together."""
        return self.earlier_attempt_count + self.attempt_count == 1

    def start(self, now: float) -> Endpoint | None:
        """Begin the call."""
        self._start_time = now
        self.server_deadline -= min((self.deadline - now) / 10, _MAX_RESPONSE_MARGIN_SECONDS)
        return self._add_attempt(self.pool.pick_endpoint(now, (), self.preferred), now)

    def _add_attempt(self, endpoint: Endpoint | None, now: float) -> Endpoint | None:
        if endpoint is not None:
            self.attempt_count += 1
            self._awaited.append(endpoint)
            late_seconds = math.inf
            if len(self.pool.endpoints) > 1 and self.is_repeatable:
                late_seconds = self.pool.get_late_seconds(now, endpoint.distance, self.is_local)
            self.wake_time = min(now + max(late_seconds, now - self._start_time), self.deadline)
        return endpoint

    def record_upload_progress(self, now: float) -> None:
        """Postpone the next hedge, which would share a slow link with the request that is still being sent."""
        self.wake_time = min(max(self.wake_time, now + self.pool.get_late_seconds(now)), self.deadline)

    def list_awaited(self) -> list[Endpoint]:
        """Return the servers that owe a result."""
        return list(self._awaited)

    def handle_leader(self, address: str, now: float) -> Endpoint | None:
        """Take the address of the stream's leader. It gets an attempt unless it has had one."""
        leader = next((endpoint for endpoint in self.pool.endpoints if endpoint.address == address), None)
        if leader is None or leader in self._awaited + self._failed or not self._has_time_for_attempt(now):
            return None
        for endpoint in self._awaited:
            endpoint.avoid(now)
        return self._add_attempt(leader, now)

    def _has_time_for_attempt(self, now: float) -> bool:
        """An attempt that expires at once would only replace the cause of the failure by its own timeout."""
        remaining_seconds = self.server_deadline - now
        return remaining_seconds > min(RETRY_DELAY_SECONDS, now - self._start_time)

    def handle_error(self, endpoint: Endpoint, error: GenpinError, now: float) -> Endpoint | None:
        """Take the failure of an attempt."""
        self._awaited.remove(endpoint)
        self._failed.append(endpoint)
        if self._last_error is None or _get_specificity(error) >= _get_specificity(self._last_error):
            self._last_error = error
        if not self.is_repeatable:
            self.outcome = error
            return None
        is_shed = error.reason == "OVERLOADED" and self.method == READ_METHOD
        if is_shed or error.reason in _REJECTION_REASONS:
            return self._handle_rejection(endpoint, is_shed, now)
        if error.code not in ("UNAVAILABLE", "DEADLINE_EXCEEDED") and error.reason != "OVERLOADED":
            self.outcome = error
            return None
        endpoint.avoid(now)
        if self._awaited:
            return None
        if not self._has_time_for_attempt(now):
            self.outcome = self._last_error
            return None
        self.wake_time = min(now + RETRY_DELAY_SECONDS, self.deadline)
        return self._add_attempt(self.pool.pick_endpoint(now, self._failed), now)

    @property
    def has_several_attempts(self) -> bool:
        """Whether more than one server owes a result."""
        return len(self._awaited) > 1

    def handle_withholding(self, endpoint: Endpoint, now: float) -> Endpoint | None:
        """Take back an attempt that was not sent to an overloaded gateway. Another gateway that works gets it."""
        self._awaited.remove(endpoint)
        self._failed.append(endpoint)
        if self._awaited:
            return None
        other = self.pool.pick_endpoint(now, self._failed)
        if other is None or (other.avoided_until > now and not other.has_answered_while_avoided()):
            self.outcome = new_throttle_error()
            return None
        return self._add_attempt(other, now)

    def _handle_rejection(self, endpoint: Endpoint, is_shed: bool, now: float) -> Endpoint | None:
        self._rejection_count += 1
        may_retry = self._rejection_count < _MAX_REJECTION_COUNT and self._has_time_for_attempt(now)
        if is_shed:
            may_retry &= self.pool.budget.take_token()
        else:
            endpoint.avoid(now)
        if self._awaited:
            return None
        other = self._pick_after_rejection(now) if may_retry else None
        if other is None or (is_shed and other.avoided_until > now):
            self.outcome = self._last_error
            return None
        return self._add_attempt(other, now)

    def _pick_after_rejection(self, now: float) -> Endpoint | None:
        """The last attempt goes to another site if there is one, because a whole site may be cut off."""
        other = None
        if self._rejection_count == _MAX_REJECTION_COUNT - 1:
            distances = {endpoint.distance for endpoint in self._failed}
            other = self.pool.pick_endpoint(now, [item for item in self.pool.endpoints if item.distance in distances])
        return other or self.pool.pick_endpoint(now, self._failed)

    def handle_time(self, now: float) -> Endpoint | None:
        """Fail, hedge or retry the call. now must be at least wake_time."""
        if now >= self.deadline:
            self.outcome = self.get_timeout_error()
            return None
        age = now - self._start_time
        self.wake_time = min(now + age, self.deadline)
        for endpoint in self._awaited:
            endpoint.avoid(now)
        if not self._has_time_for_attempt(now):
            return None
        if not self._awaited:  # every endpoint has failed, and the pause after that is over
            self._failed.clear()
            return self._add_attempt(self.pool.pick_endpoint(now), now)
        other = self.pool.pick_endpoint(now, self._awaited + self._failed) or self.pool.pick_endpoint(
            now, self._awaited
        )
        is_stalled = all(now - endpoint.last_answer_time >= age / 2 for endpoint in self._awaited)
        is_urgent = age >= (self.deadline - self._start_time) * _URGENT_TIMEOUT_SHARE
        if other is not None and other.distance > age and not is_urgent:
            return None  # a copy crosses to another site only once the call has waited for as long as that takes
        budget = self.pool.urgent_budget if is_urgent else self.pool.budget
        if other is not None and ((age >= _STALL_SECONDS and is_stalled) or budget.take_token()):
            return self._add_attempt(other, now)
        return None

    def get_timeout_error(self) -> GenpinError:
        """Return the most specific error of an attempt, or else one that names the silent servers."""
        return self._last_error or new_timeout_error(", ".join(item.address for item in self._awaited) or "the client")
