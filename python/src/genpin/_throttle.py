"""Which reads an overloaded gateway does not get. The policy is the Go client's; see journal/gateway-overload.md."""

import random

from genpin._errors import GenpinError, convert_error
from genpin.v1 import common_pb2

# After a result with is_overloaded, this many reads are withheld, for at most half to all of the timeout.
_THROTTLED_READ_COUNT = 8
_THROTTLE_TIMEOUT_SECONDS = 0.5
# The gateway counts as overloaded for this long, and beyond that while it is silent.
_OVERLOAD_MEMORY_SECONDS = 1.0
_RESOURCE_EXHAUSTED = 8


def new_throttle_error() -> GenpinError:
    """Return the error for a read that every working gateway has throttled."""
    message = "the gateway is refusing this client's reads, so this one was not sent; retry with backoff"
    return convert_error(common_pb2.Error(code=_RESOURCE_EXHAUSTED, reason="OVERLOADED", message=message))


class Throttle:
    """The state of one stream. An overloaded gateway gets no copies of reads, and new reads only within a window."""

    def __init__(self) -> None:
        self._remaining_count = 0
        self._throttled_until = 0.0
        self._overloaded_until = 0.0
        self._window = 0
        self.quiet_until = 0.0
        """Postpones the ping of an overloaded gateway, for which it is as much work as a read."""

    def record_results(self, result_count: int, is_overloaded: bool, attempt_count: int, now: float) -> None:
        """Take results that arrive while attempt_count reads, including their own, are unanswered."""
        if not is_overloaded:
            self._window += result_count
            return
        self._remaining_count = _THROTTLED_READ_COUNT
        self._throttled_until = now + _THROTTLE_TIMEOUT_SECONDS * random.uniform(0.5, 1)
        self._overloaded_until = now + _OVERLOAD_MEMORY_SECONDS
        self.quiet_until = self._overloaded_until
        self._window = max(attempt_count - result_count, 0) + 1

    def should_withhold(self, is_copy: bool, attempt_count: int, is_silent: bool, now: float) -> bool:
        """Decide on one attempt, and count it."""
        if now >= self._overloaded_until:
            return False
        if is_silent:
            self._overloaded_until = now + _OVERLOAD_MEMORY_SECONDS
        if is_copy:
            return True
        if self._remaining_count > 0 and now < self._throttled_until:
            self._remaining_count -= 1
            return True
        return attempt_count >= self._window
