"""Tests of a client whose outbox addresses are outdated."""

import asyncio
import socket
from typing import Any

import pytest
from faults import Proxy
from test_outcomes import intercept_call

import genpin
from genpin._call import Call
from genpin._discovery import OutboxPool
from genpin._endpoints import Endpoint, EndpointPool
from genpin._errors import new_timeout_error
from genpin._frames import ENDPOINTS_METHOD
from genpin.v1 import read_pb2


def open_producer_at(client: genpin.Client, stream: str, outbox_address: str) -> genpin.Producer:
    """Open stream on a new client, whose first GetEndpoints lists only outbox_address."""

    def list_address(call: Call) -> None:
        call.outcome = read_pb2.Endpoints(outbox_addresses=[outbox_address]).SerializeToString()

    with intercept_call(client, ENDPOINTS_METHOD, list_address):
        return client.open_producer(stream)


@pytest.mark.parametrize("is_valid", [True, False])
def test_append_has_a_final_outcome_after_the_outbox_moves(
    cluster: dict[str, Any], client: genpin.Client, is_valid: bool
) -> None:
    stream = f"moved-outbox-{is_valid}"
    client.open_producer(stream)
    assert client._cluster._outbox is not None
    with (
        Proxy(client._cluster._outbox.endpoints[0].address) as proxy,
        genpin.Client(cluster["gateway_addresses"], timeout=30) as outdated_client,
    ):
        producer = open_producer_at(outdated_client, stream, proxy.address)
        producer.append([genpin.delete_node(stream)], b"1")
        proxy.silent_connection_count = 1 << 30
        if not is_valid:
            with pytest.raises(genpin.InvalidArgumentError) as failure:
                producer.append([genpin.put_features(stream, "absent", {})])
            assert not failure.value.is_outcome_unknown
        producer.append([genpin.delete_node(stream)], b"2")
    assert client.open_producer(stream).checkpoint == b"2"


def test_async_client_leaves_an_address_that_refuses_connections(cluster: dict[str, Any]) -> None:
    async def append_after_move(old_address: str) -> genpin.Receipt:
        async with genpin.AsyncClient(cluster["gateway_addresses"], timeout=30) as client:
            producer = await client.open_producer("moved-outbox-async")
            assert client._cluster._outbox is not None
            client._cluster._outbox.endpoints = [Endpoint(old_address)]
            return await producer.append([genpin.delete_node("moved-outbox-async")])

    with socket.socket() as bound_socket:
        bound_socket.bind(("127.0.0.1", 0))
        assert asyncio.run(append_after_move(f"127.0.0.1:{bound_socket.getsockname()[1]}")).generation > 0


def test_failed_refresh_keeps_the_addresses_and_is_rate_limited() -> None:
    pool = OutboxPool(["old"], 1, EndpointPool(["gateway"], 1))
    call = pool.create_refresh_call(10)
    assert call is not None and call.on_end is not None
    call.outcome = new_timeout_error("gateway")
    call.on_end()
    assert [endpoint.address for endpoint in pool.endpoints] == ["old"]
    assert pool.create_refresh_call(10.5) is None
    assert pool.create_refresh_call(11) is not None
