"""Tests of a client that reaches servers of two clusters."""

from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest
from conftest import run_cluster
from faults import Proxy
from test_outcomes import delay_attempt

import genpin


@pytest.fixture(scope="module")
def other_cluster(binary: Path, tmp_path_factory: pytest.TempPathFactory) -> Iterator[dict[str, Any]]:
    with run_cluster(binary, tmp_path_factory.mktemp("other-cluster")) as description:
        yield description


def has_customer(client: genpin.Client) -> bool:
    walk = client.get_context(walk=genpin.Walk("customer-0")).walk
    return walk is not None and walk.start is not None


@pytest.mark.parametrize("requires_http2", [False, True])
def test_gateway_of_another_cluster_answers_no_read(
    cluster: dict[str, Any], other_cluster: dict[str, Any], requires_http2: bool
) -> None:
    with Proxy(other_cluster["gateway_addresses"][0], requires_http2=requires_http2) as proxy:
        gateways = [cluster["gateway_addresses"][0], proxy.address]
        with genpin.Client(gateways, cluster_id=cluster["cluster_id"], timeout=30) as client:
            assert all(has_customer(client) for _ in range(20))
        assert proxy.connection_count > 0


def test_client_stays_in_the_cluster_that_answers_first(cluster: dict[str, Any], other_cluster: dict[str, Any]) -> None:
    with genpin.Client([cluster["gateway_addresses"][0], other_cluster["gateway_addresses"][0]], timeout=30) as client:
        assert len({has_customer(client) for _ in range(20)}) == 1


@pytest.mark.parametrize("is_valid", [True, False])
def test_producer_of_an_earlier_cluster_is_fenced(
    client: genpin.Client, other_cluster: dict[str, Any], is_valid: bool
) -> None:
    stream = f"earlier-cluster-{is_valid}"
    events = [genpin.delete_node(stream) if is_valid else genpin.put_features(stream, "absent", {})]
    with genpin.Client(other_cluster["gateway_addresses"], timeout=30) as earlier_client:
        earlier_producer = earlier_client.open_producer(stream)
        delay_attempt(earlier_client, lambda: earlier_producer.append(events))
    producer = client.open_producer(stream)
    # The earlier producer now reaches another history, in which its epoch is in use.
    state = earlier_producer._state
    earlier_producer._client, state._cluster, state._leader_address = client, client._cluster, ""
    state._progress = replace(state._progress, epoch=producer._state._progress.epoch)
    with pytest.raises(genpin.StreamFencedError):
        earlier_producer.append(events)
    producer.append([genpin.delete_node(stream)])
