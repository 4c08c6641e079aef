"""Which of several equal servers gets a call. The policy is that of the Go client; see journal/python-client.md."""

import random
from collections.abc import Collection, Iterable

AVOIDANCE_SECONDS = 5.0
# A call is late after this multiple of the lowest average latency.
_LATE_FACTOR = 3
_LATENCY_WEIGHT = 1 / 16
# A hedge and a refusal each cost a token. So hedges and retries add at most 5% to the load, and nothing in an overload.
_TOKENS_PER_ANSWER = 0.05
_INITIAL_TOKENS = 10.0
_MAX_TOKENS = 1000.0
_CALLS_PER_PROBE = 20
_PROBE_INTERVAL_SECONDS = 0.01


class Endpoint:
    """What is known of one server. Times are those of time.monotonic."""

    def __init__(self, address: str):
        self.address = address
        self.avoided_until = 0.0
        self.last_answer_time = 0.0
        self.average_latencies = {False: 0.0, True: 0.0}
        """Less distance, and by Call.is_local, because other reads need a round trip between sites."""
        self.site: str | None = None
        """None until the server has answered a survey, and "" if it has no site."""
        self.round_trip = 0.0
        self.distance = 0.0
        """By how much the round trip to its site exceeds that to the nearest site."""
        self.reads_other_sites = False
        """That of its latest response. Such a gateway is used only if there is no other."""
        self.is_bridged = False
        """Whether the last connection used gRPC."""
        self.expired_upload_count = 0
        """The repeated appends that have timed out since the last one that was answered."""
        self.silent_connection_count = 0
        """The connections that were replaced since the last message."""

    def avoid(self, now: float) -> None:
        """Send new calls elsewhere until this server answers in time, or for a few seconds."""
        self.avoided_until = now + AVOIDANCE_SECONDS

    def has_answered_while_avoided(self) -> bool:
        """Whether an avoided server was only late. That is no reason to go to another site."""
        return self.last_answer_time > self.avoided_until - AVOIDANCE_SECONDS and not self.reads_other_sites


class Budget:
    """Tokens that answers earn."""

    def __init__(self) -> None:
        self._tokens = _INITIAL_TOKENS

    def record_answer(self) -> None:
        """Earn a fraction of a token."""
        if self._tokens < _MAX_TOKENS:
            self._tokens += _TOKENS_PER_ANSWER

    def take_token(self) -> bool:
        """Spend a token, and return whether there was one."""
        has_token = self._tokens >= 1
        self._tokens = max(self._tokens - 1, 0)
        return has_token


class EndpointPool:
    """Servers that can replace each other. Threads share it without a lock, because a lost update is harmless."""

    def __init__(self, addresses: Iterable[str], min_late_seconds: float):
        self.endpoints = [Endpoint(address) for address in addresses]
        self._min_late_seconds = min_late_seconds
        self._next_index = random.randrange(len(self.endpoints))
        self.budget = Budget()
        self.urgent_budget = Budget()
        """For the hedges that prevent a timeout, which those that save milliseconds would leave without a token."""
        self._call_count_since_probe = 0
        self._next_probe_time = 0.0
        self.next_survey_time = 0.0
        self.survey_interval = 0.0

    def pick_endpoint(self, now: float, excluded: Collection[Endpoint] = (), preferred: str = "") -> Endpoint | None:
        """Return preferred, else the next one of the nearest that are not avoided, else the one that answered last."""
        candidates = [endpoint for endpoint in self.endpoints if endpoint not in excluded]
        usable = [endpoint for endpoint in candidates if endpoint.avoided_until <= now]
        if not usable:
            return max(candidates, key=lambda endpoint: endpoint.last_answer_time, default=None)
        usable = [endpoint for endpoint in usable if not endpoint.reads_other_sites] or usable
        for endpoint in usable:
            if endpoint.address == preferred:
                return endpoint
        self._next_index += 1
        distances = [endpoint.distance for endpoint in usable]  # a survey may change them meanwhile
        shortest = min(distances)
        nearest = [endpoint for endpoint, distance in zip(usable, distances, strict=True) if distance == shortest]
        if shortest > 0:
            late = [item for item in candidates if item.distance < shortest and item.has_answered_while_avoided()]
            nearest = late or nearest
        return nearest[self._next_index % len(nearest)]

    def pick_probe(self, now: float, excluded: Endpoint) -> Endpoint | None:
        """Return an avoided server that should get a copy of this call, to find out whether it has recovered."""
        self._call_count_since_probe += 1
        if self._call_count_since_probe < _CALLS_PER_PROBE or now < self._next_probe_time:
            return None
        self._call_count_since_probe = 0
        avoided = [
            endpoint
            for endpoint in self.endpoints
            if (endpoint.avoided_until > now or endpoint.reads_other_sites > excluded.reads_other_sites)
            and endpoint is not excluded
            and endpoint.distance <= excluded.distance
        ]
        if not avoided:
            return None
        self._next_probe_time = now + _PROBE_INTERVAL_SECONDS
        endpoint = random.choice(avoided)
        endpoint.avoid(now)
        return endpoint

    def get_late_seconds(self, now: float, distance: float = 0.0, is_local: bool = False) -> float:
        """Return the age at which a call to a server at distance is late."""
        peers = [endpoint for endpoint in self.endpoints if endpoint.distance == distance]
        latencies = [endpoint.average_latencies[is_local] for endpoint in peers if endpoint.avoided_until <= now]
        lowest_latency = min(latencies or [endpoint.average_latencies[is_local] for endpoint in peers], default=0.0)
        return distance + max(self._min_late_seconds, _LATE_FACTOR * lowest_latency)

    def record_answer(self, endpoint: Endpoint, latency: float, now: float, is_local: bool = False) -> None:
        """Take note of a successful attempt."""
        endpoint.last_answer_time = now
        sample = max(latency - endpoint.distance, 0.0)
        endpoint.average_latencies[is_local] += (sample - endpoint.average_latencies[is_local]) * _LATENCY_WEIGHT
        self.budget.record_answer()
        self.urgent_budget.record_answer()
        if endpoint.avoided_until > now and latency <= self.get_late_seconds(now, endpoint.distance, is_local):
            endpoint.avoided_until = 0.0
            endpoint.average_latencies[is_local] = sample
