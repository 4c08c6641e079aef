"""Asks another site for the leader of a late append. There is no clock and no I/O here.

Behind a saturated link a deposed leader still takes bytes and answers pings, so the append would not be hedged.
"""

from genpin._call import Call
from genpin.v1 import append_pb2

LEADER_CHECK_DELAY_SECONDS = 0.4
_TIMEOUT_SECONDS = 1.0
_METHOD = "/genpin.v1.AppendService/GetStream"


def create_leader_check(append: Call, now: float) -> Call | None:
    """Schedule the next check, and return a call to the nearest site that append does not wait for, if there is one."""
    append.leader_check_time = now + LEADER_CHECK_DELAY_SECONDS
    awaited_sites = {endpoint.site for endpoint in append.list_awaited()}
    others = [
        endpoint
        for endpoint in append.pool.endpoints
        if endpoint.site and endpoint.site not in awaited_sites and endpoint.avoided_until <= now
    ]
    if not awaited_sites or not others:
        return None
    nearest = min(others, key=lambda endpoint: endpoint.distance)
    request = append_pb2.GetStreamRequest(stream=append.stream).SerializeToString()
    return Call(append.pool, _METHOD, request, now + _TIMEOUT_SECONDS, nearest.address)


def get_leader_address(check: Call) -> str:
    """Return the answer of a check that has ended, or "" if it has failed."""
    if not isinstance(check.outcome, bytes):
        return ""
    return append_pb2.StreamState.FromString(check.outcome).leader_address
