"""Updates the addresses of the gateways and the outbox from a gateway. There is no clock and no I/O here."""

from collections.abc import Iterable, Sequence

from genpin._call import Call
from genpin._endpoints import Endpoint, EndpointPool
from genpin._frames import ENDPOINTS_METHOD
from genpin.v1 import read_pb2

_REFRESH_INTERVAL_SECONDS = 1.0
_REFRESH_TIMEOUT_SECONDS = 5.0


class GatewayPool(EndpointPool):
    """The configured gateways and, once those were all of the cluster's, the ones that join it.

    A client that was given some gateways, or a proxy, was meant to use only those.
    """

    def __init__(self, addresses: Iterable[str], min_late_seconds: float):
        super().__init__(addresses, min_late_seconds)
        self._configured = self.endpoints
        self._endpoint_by_address = {endpoint.address: endpoint for endpoint in self.endpoints}
        self.is_following = False

    def update_addresses(self, listed: Sequence[str], now: float) -> None:
        """Take the cluster's list. A configured gateway that it lacks is used for as long as it works."""
        configured = {endpoint.address for endpoint in self._configured}
        self.is_following |= bool(listed) and configured.issuperset(listed)
        if not self.is_following or not listed:
            return
        unlisted = [item for item in self._configured if item.address not in listed and item in self.endpoints]
        current = [self._endpoint_by_address.setdefault(address, Endpoint(address)) for address in listed]
        self.endpoints = current + [endpoint for endpoint in unlisted if endpoint.avoided_until <= now]


class OutboxPool(EndpointPool):
    """The outbox nodes that a gateway has listed last. A call in progress uses new ones for its next attempt."""

    def __init__(self, addresses: Iterable[str], min_late_seconds: float, gateways: EndpointPool):
        super().__init__(addresses, min_late_seconds)
        self._gateways = gateways
        self._next_refresh_time = 0.0
        # Connections are indexed by Endpoint, so an address that is listed again must get the same object.
        self._endpoint_by_address = {endpoint.address: endpoint for endpoint in self.endpoints}

    def create_refresh_call(self, now: float) -> Call | None:
        """Return a call whose response replaces the endpoints, or None within the interval after the previous one."""
        if now < self._next_refresh_time:
            return None
        self._next_refresh_time = now + _REFRESH_INTERVAL_SECONDS
        request = read_pb2.GetEndpointsRequest().SerializeToString()
        call = Call(self._gateways, ENDPOINTS_METHOD, request, now + _REFRESH_TIMEOUT_SECONDS)
        call.on_end = lambda: self._replace_endpoints(call)
        return call

    def _replace_endpoints(self, call: Call) -> None:
        if not isinstance(call.outcome, bytes):
            return
        if addresses := read_pb2.Endpoints.FromString(call.outcome).outbox_addresses:
            self.endpoints = [self._endpoint_by_address.setdefault(address, Endpoint(address)) for address in addresses]
