"""Tests of the preference for the nearest site, and of a client's max_staleness."""

import math
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import run_cluster
from faults import Proxy, pause_nodes

import genpin
from genpin._call import Call
from genpin._discovery import GatewayPool
from genpin._endpoints import Endpoint, EndpointPool
from genpin._errors import GenpinError
from genpin._frames import READ_METHOD
from genpin._operations import Cluster
from genpin._sites import update_distances
from genpin.v1 import read_pb2

ROUND_TRIPS = {"a": 0.002, "b": 0.032, "c": 0.068}
NOW = 100.0


def new_pool() -> EndpointPool:
    """Return three gateways at each of the sites a, b and c."""
    pool = EndpointPool([site + index for site in ROUND_TRIPS for index in "012"], 0.01)
    for endpoint in pool.endpoints:
        endpoint.site = endpoint.address[0]
        endpoint.round_trip = ROUND_TRIPS[endpoint.site] * (1 + int(endpoint.address[1]))
    update_distances(pool.endpoints)
    return pool


def pick_sites(pool: EndpointPool) -> set[str | None]:
    return {endpoint.site for _ in range(9) if (endpoint := pool.pick_endpoint(NOW))}


def test_distances_are_those_of_sites() -> None:
    endpoints = [*new_pool().endpoints, Endpoint("unknown")]
    update_distances(endpoints)
    assert [endpoint.distance for endpoint in endpoints] == pytest.approx([0] * 3 + [0.03] * 3 + [0.066] * 3 + [0.1])


def test_calls_leave_the_nearest_site_only_while_it_does_not_answer() -> None:
    pool = new_pool()
    assert pick_sites(pool) == {"a"}
    for endpoint in pool.endpoints[:3]:
        endpoint.avoid(NOW - 1)
    assert pick_sites(pool) == {"b"}
    pool.record_answer(pool.endpoints[0], 0.5, NOW)
    assert pick_sites(pool) == {"a"}


def test_gateways_that_read_other_sites_get_only_probes_unless_all_do() -> None:
    pool = new_pool()
    for endpoint in pool.endpoints[:3]:
        endpoint.reads_other_sites = True
    assert pick_sites(pool) == {"b"}
    probed = [endpoint for _ in range(20) if (endpoint := pool.pick_probe(NOW, pool.endpoints[3]))]
    assert [endpoint.site for endpoint in probed] == ["a"]
    pool.record_answer(probed[0], 0.5, NOW)
    assert pick_sites(pool) == {"b"}
    for endpoint in pool.endpoints:
        endpoint.reads_other_sites = True
    assert pick_sites(pool) == {"a"}


def test_last_attempt_after_rejections_goes_to_the_next_site() -> None:
    call = Call(new_pool(), READ_METHOD, b"", NOW + 5)
    endpoint = call.start(NOW)
    sites = []
    while endpoint is not None:
        sites.append(endpoint.site)
        endpoint = call.handle_error(endpoint, GenpinError("old", "FAILED_PRECONDITION", "STALENESS_EXCEEDED"), NOW)
    assert sites == ["a", "a", "b"]


@pytest.mark.parametrize(
    ("fields", "expected_seconds"),
    [
        ({}, 2),
        ({"max_staleness": {"seconds": 7}}, 7),
        ({"max_staleness": {}}, None),
        ({"lease_token": "lease"}, None),
        ({"walk": {"page_token": "page"}}, None),
    ],
)
def test_client_max_staleness_applies_to_unpinned_reads(fields: dict[str, Any], expected_seconds: int | None) -> None:
    call = next(Cluster("gateway:7400", 30, max_staleness=2).read_context(read_pb2.GetContextRequest(**fields)))
    assert isinstance(call, Call)
    sent = read_pb2.GetContextRequest.FromString(call.request)
    assert (sent.max_staleness.seconds if sent.HasField("max_staleness") else None) == expected_seconds


def test_only_a_client_that_had_every_gateway_follows_the_list() -> None:
    def list_addresses(pool: GatewayPool, listed: str) -> str:
        pool.update_addresses(listed, NOW)
        return "".join(endpoint.address for endpoint in pool.endpoints)

    partial, complete = GatewayPool("a", 0.01), GatewayPool("ab", 0.01)
    assert [list_addresses(partial, listed) for listed in ("", "ab", "bc")] == ["a"] * 3
    assert [list_addresses(complete, listed) for listed in ("ab", "bc")] == ["ab", "bca"]
    complete.endpoints[2].avoid(NOW)
    assert [list_addresses(complete, listed) for listed in ("bd", "")] == ["bd", "bd"]


@pytest.fixture
def sites(binary: Path, tmp_path: Path) -> Iterator[dict[str, Any]]:
    with run_cluster(binary, tmp_path, "--demo", "--sites", "3") as description:
        yield description


def test_client_locates_the_gateways_and_keeps_its_tokens_at_another_site(sites: dict[str, Any]) -> None:
    walk = genpin.Walk("a")
    with genpin.Client(sites["gateway_addresses"], timeout=30, max_staleness=60) as client:
        session = client.session()
        snapshot = session.snapshot()
        pinned = snapshot.get_context(walk=walk, max_staleness=0).generation
        endpoints = client._cluster._gateways.endpoints
        deadline = time.monotonic() + 30
        while [endpoint.site for endpoint in endpoints] != ["site-0", "site-1", "site-2"]:
            assert time.monotonic() < deadline
            client.get_context(walk=walk)
        for paused in ("gateway-0", "gateway-1", "gateway-2"):
            with pause_nodes(sites, paused):
                assert snapshot.get_context(walk=walk).generation == pinned
                assert session.get_context(walk=walk).generation >= pinned


def test_producer_leaves_a_node_that_another_site_does_not_name_as_the_leader(
    sites: dict[str, Any], monkeypatch: pytest.MonkeyPatch
) -> None:
    """The deposed leader is a proxy that never answers. Neither a hedge nor the timeout of a ping leaves it here."""
    monkeypatch.setattr("genpin._multiplexer.PING_TIMEOUT_SECONDS", 1000)
    with genpin.Client(sites["gateway_addresses"], timeout=30) as client:
        producer = client.open_producer("deposed-leader")
        assert client._cluster._outbox is not None
        addresses = [endpoint.address for endpoint in client._cluster._outbox.endpoints]
        with Proxy(addresses[0]) as proxy:
            pool = EndpointPool([proxy.address, *addresses], 1000)
            pool.next_survey_time = math.inf
            for index, endpoint in enumerate(pool.endpoints):
                endpoint.site = f"site-{index}"
            client._cluster._outbox = pool
            producer._state._leader_address = proxy.address
            proxy.silent_connection_count = 1000
            assert producer.append([genpin.put_node("deposed-leader", "t")]).generation > 0
            assert proxy.connection_count > 0


def test_client_learns_of_a_gateway_that_joins(binary: Path, tmp_path: Path) -> None:
    walk = genpin.Walk("a")
    with run_cluster(binary, tmp_path, "--demo") as cluster, genpin.Client(cluster["gateway_addresses"]) as client:
        pool = client._cluster._gateways
        deadline = time.monotonic() + 60
        while not pool.is_following:
            assert time.monotonic() < deadline
            client.get_context(walk=walk)
        with socket.create_server(("127.0.0.1", 0)) as first, socket.create_server(("127.0.0.1", 0)) as second:
            address, http_address = (f"127.0.0.1:{server.getsockname()[1]}" for server in (first, second))
        flags = ["--join", cluster["gateway_addresses"][0], "--address", address, "--http-address", http_address]
        with subprocess.Popen([binary, "gateway", "--name", "joined", *flags]) as joined:
            try:
                while len(pool.endpoints) == len(cluster["gateway_addresses"]):
                    assert time.monotonic() < deadline
                    client.get_context(walk=walk)
                with pause_nodes(cluster, "gateway"):
                    assert client.get_context(walk=walk).generation > 0
            finally:
                joined.terminate()
