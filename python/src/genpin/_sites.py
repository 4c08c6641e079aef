"""Finds out which servers are at the nearest site. See journal/client-sites.md."""

import contextlib
import math
import threading
import time
from collections.abc import Sequence

from genpin._dialer import Dialer
from genpin._discovery import GatewayPool
from genpin._endpoints import Endpoint, EndpointPool
from genpin._errors import GenpinError

# A site whose round trip exceeds the shortest by less than this counts as equally near.
_NEAR_SECONDS = 0.001
# The distance of a server that has not answered, in a cluster with sites.
_UNKNOWN_DISTANCE_SECONDS = 0.1
_SAMPLE_COUNT = 3
# The pause between two surveys doubles.
_MIN_INTERVAL_SECONDS = 1.0
_MAX_INTERVAL_SECONDS = 30.0


def update_distances(endpoints: Sequence[Endpoint]) -> None:
    """Set by how much the round trip to each server's site exceeds that to the nearest site."""
    round_trips_by_site: dict[str, float] = {}
    for endpoint in endpoints:
        if site := endpoint.site:
            round_trips_by_site[site] = min(endpoint.round_trip, round_trips_by_site.get(site, math.inf))
    shortest = min(round_trips_by_site.values(), default=0.0)
    for endpoint in endpoints:
        excess = round_trips_by_site.get(endpoint.site or "", shortest) - shortest
        if endpoint.site is None and round_trips_by_site:
            excess = _UNKNOWN_DISTANCE_SECONDS
        endpoint.distance = excess if excess >= _NEAR_SECONDS else 0.0


def maybe_start_survey(dialer: Dialer, pool: EndpointPool, now: float) -> None:
    """Locate the servers of pool if that is due, and learn of new gateways.

    Each gets a short-lived thread, because a driver sees an answer only while a call runs, and so cannot time it.
    """
    if now < pool.next_survey_time:
        return
    is_first = pool.survey_interval == 0
    pool.survey_interval = min(max(2 * pool.survey_interval, _MIN_INTERVAL_SECONDS), _MAX_INTERVAL_SECONDS)
    pool.next_survey_time = now + pool.survey_interval
    endpoints = pool.endpoints
    surveyed = [endpoint for endpoint in endpoints if endpoint.site != "" and len(endpoints) > 1]
    if isinstance(pool, GatewayPool) and not is_first:
        lister = max(endpoints, key=lambda endpoint: endpoint.last_answer_time)
        if lister not in surveyed:
            surveyed.append(lister)
    for endpoint in surveyed:
        arguments = (dialer, endpoint, pool)
        with contextlib.suppress(RuntimeError):  # no thread is left, and the next survey tries again
            threading.Thread(target=_locate_endpoint, args=arguments, name="genpin-site", daemon=True).start()


def advance_survey(pool: EndpointPool, now: float) -> None:
    """Make the next survey due soon after a gateway's failure, because another may have replaced it."""
    if isinstance(pool, GatewayPool) and pool.is_following:
        pool.next_survey_time = min(pool.next_survey_time, now + _MIN_INTERVAL_SECONDS)


def _locate_endpoint(dialer: Dialer, endpoint: Endpoint, pool: EndpointPool) -> None:
    with contextlib.suppress(OSError, GenpinError):  # the calls report a server's failure
        for response, round_trip in dialer.fetch_endpoints(endpoint.address, _SAMPLE_COUNT):
            # Queues only lengthen a round trip, so a busy site does not seem to move away.
            is_same_site = endpoint.site == response.site
            endpoint.round_trip = min(endpoint.round_trip, round_trip) if is_same_site else round_trip
            endpoint.site = response.site
            if isinstance(pool, GatewayPool):
                pool.update_addresses(response.gateway_addresses, time.monotonic())
            update_distances(pool.endpoints)
            if not response.site:
                return
