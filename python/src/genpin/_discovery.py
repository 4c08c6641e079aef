"""Updates the outbox addresses from a gateway. There is no clock and no I/O here."""

from collections.abc import Iterable

from genpin._call import Call
from genpin._endpoints import Endpoint, EndpointPool
from genpin._frames import ENDPOINTS_METHOD
from genpin.v1 import read_pb2

_REFRESH_INTERVAL_SECONDS = 1.0
_REFRESH_TIMEOUT_SECONDS = 5.0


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
