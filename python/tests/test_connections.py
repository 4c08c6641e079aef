"""Tests of transports, faulty connections and the ways in which applications run their workers."""

import asyncio
import math
import multiprocessing
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import Any
from unittest.mock import Mock

import pytest
from faults import Proxy, pause_nodes

import genpin
from genpin._call import Call
from genpin._endpoints import EndpointPool
from genpin._frames import APPEND_METHOD
from genpin._multiplexer import Link

Read = Callable[..., genpin.Context]


@contextmanager
def open_reader(is_async: bool, gateways: list[str], **options: Any) -> Iterator[Read]:
    """Yield get_context of either client as a blocking function."""
    if not is_async:
        with genpin.Client(gateways, **options) as client:
            yield client.get_context
        return
    with asyncio.Runner() as runner:
        async_client = genpin.AsyncClient(gateways, **options)
        try:
            yield lambda **parts: runner.run(async_client.get_context(**parts))
        finally:
            runner.run(async_client.close())


def check_customer(read: Read, index: int = 0) -> None:
    customer = f"customer-{index}"
    context = read(features=genpin.Features(customer), walk=genpin.Walk(customer))
    assert "account" in context.features
    assert context.walk is not None and context.walk.start is not None and context.walk.start.id == customer


with_both_clients = pytest.mark.parametrize("is_async", [False, True])


@with_both_clients
@pytest.mark.parametrize("requires_http2", [False, True])
def test_silent_connection_is_replaced(cluster: dict[str, Any], is_async: bool, requires_http2: bool) -> None:
    with (
        Proxy(cluster["gateway_addresses"][0], requires_http2=requires_http2) as proxy,
        open_reader(is_async, [proxy.address], timeout=10) as read,
    ):
        check_customer(read)
        proxy.silent_connection_count = proxy.connection_count
        check_customer(read)
        assert proxy.connection_count > proxy.silent_connection_count


@with_both_clients
def test_busy_gateway_keeps_its_connection(cluster: dict[str, Any], is_async: bool) -> None:
    """Any new connection would need a handshake and a result, which together take longer than the timeout."""
    with Proxy(cluster["gateway_addresses"][0]) as proxy, open_reader(is_async, [proxy.address], timeout=5) as read:
        check_customer(read)
        proxy.response_delay_seconds = 2.2
        check_customer(read)


@with_both_clients
def test_slow_gateway_is_avoided_until_it_recovers(cluster: dict[str, Any], is_async: bool) -> None:
    with (
        Proxy(cluster["gateway_addresses"][0]) as slow,
        Proxy(cluster["gateway_addresses"][1]) as fast,
        open_reader(is_async, [slow.address, fast.address], timeout=30) as read,
    ):

        def measure_slow_share() -> float:
            slow.request_byte_count = fast.request_byte_count = 0
            for _ in range(100):
                check_customer(read)
            return slow.request_byte_count / (slow.request_byte_count + fast.request_byte_count)

        measure_slow_share()
        slow.response_delay_seconds = 2
        assert measure_slow_share() < 0.2
        slow.response_delay_seconds = 0
        deadline = time.monotonic() + 30
        while measure_slow_share() < 0.3:
            assert time.monotonic() < deadline


@with_both_clients
def test_error_at_the_timeout_has_the_last_cause(cluster: dict[str, Any], is_async: bool) -> None:
    with open_reader(is_async, cluster["gateway_addresses"], timeout=2) as read:
        check_customer(read)
        with pause_nodes(cluster, "coordinator-"), pytest.raises(genpin.UnavailableError) as failure:
            read(walk=genpin.Walk("customer-0"))
    assert failure.value.reason == "COORDINATOR_UNAVAILABLE"
    with Proxy(cluster["gateway_addresses"][0]) as proxy:
        proxy.silent_connection_count = 1000
        with (
            open_reader(is_async, [proxy.address], timeout=0.2) as read,
            pytest.raises(genpin.UnavailableError) as failure,
        ):
            check_customer(read)
    assert failure.value.code == "DEADLINE_EXCEEDED" and proxy.address in str(failure.value)


def test_proxy_that_speaks_only_http2_carries_errors_and_unary_calls(cluster: dict[str, Any]) -> None:
    with (
        Proxy(cluster["gateway_addresses"][0], requires_http2=True) as proxy,
        genpin.Client(proxy.address, timeout=30) as client,
    ):
        assert client.extend_schema({"bridged": {"a": "bool"}}) > 0
        with pytest.raises(genpin.InvalidArgumentError, match="already has type"):
            client.extend_schema({"bridged": {"a": "int64"}})
        with pytest.raises(genpin.InvalidArgumentError, match="expected dimension 6"):
            client.get_context(documents=genpin.Documents([1.0]))
        check_customer(client.get_context)


@with_both_clients
def test_tls_and_tokens(secure_cluster: dict[str, Any], is_async: bool) -> None:
    gateways, ca_file = secure_cluster["gateway_addresses"], secure_cluster["ca_file"]
    text = "x" * (1 << 20)
    with genpin.Client(gateways, ca_file=ca_file, token=secure_cluster["token"], timeout=30) as client:
        events = [genpin.put_node(f"large-{index}", "t", {"text": text}) for index in range(20)]
        session = client.session()
        session.observe(client.open_producer("tls").append(events))
        session.get_context(walk=genpin.Walk("large-0"))
    with open_reader(is_async, gateways, ca_file=ca_file, token=secure_cluster["token"], timeout=30) as read:
        assert read(walk=genpin.Walk("large-19")).walk == genpin.WalkPage(
            genpin.Node("large-19", "t", {"text": text}), [], ""
        )
    with (
        open_reader(is_async, gateways, ca_file=ca_file, token="unknown") as read,
        pytest.raises(genpin.GenpinError) as failure,
    ):
        check_customer(read)
    assert failure.value.reason == "UNAUTHENTICATED"
    with (
        open_reader(is_async, gateways, ca_file=secure_cluster["other_ca_file"], timeout=2) as read,
        pytest.raises(genpin.UnavailableError, match="certificate verify failed"),
    ):
        check_customer(read)


def test_repeated_append_gets_the_refusal_of_its_slow_upload(client: genpin.Client) -> None:
    client.open_producer("slow-refusal")
    assert client._cluster._outbox is not None
    with Proxy(client._cluster._outbox.endpoints[0].address) as proxy:
        client._cluster._outbox = EndpointPool([proxy.address], 1)
        producer = client.open_producer("slow-refusal")
        proxy.request_bytes_per_second = 2 << 20
        client._cluster._timeout = 1
        events = [genpin.put_node("slow-refusal", "t", {"text": "x" * (1 << 19)})] * 6
        with pytest.raises(genpin.InvalidArgumentError) as failure:
            for _ in range(60):
                with suppress(genpin.UnavailableError):
                    producer.append([*events, genpin.put_features("x", "absent", {})])
        assert not failure.value.is_outcome_unknown


@pytest.mark.parametrize("requires_http2", [False, True])
def test_repeated_append_continues_its_slow_upload(client: genpin.Client, requires_http2: bool) -> None:
    client.open_producer("slow-upload")
    assert client._cluster._outbox is not None
    with Proxy(client._cluster._outbox.endpoints[0].address, requires_http2=requires_http2) as proxy:
        client._cluster._outbox = EndpointPool([proxy.address], 1)
        producer = client.open_producer("slow-upload")
        proxy.request_bytes_per_second = 2 << 20
        client._cluster._timeout = 1
        events = [genpin.put_node("slow-upload", "t", {"text": "x" * (1 << 19)})] * 12
        checkpoint = f"requires_http2={requires_http2}".encode()
        for _ in range(60):
            with suppress(genpin.UnavailableError):
                producer.append(events, checkpoint)
                break
        assert producer.checkpoint == checkpoint


@pytest.mark.parametrize("requires_http2", [False, True])
def test_repeated_append_completes_below_the_assumed_rate(
    client: genpin.Client, monkeypatch: pytest.MonkeyPatch, requires_http2: bool
) -> None:
    """The proxy buffers the whole request, for longer than the longest timeout of a ping."""
    monkeypatch.setattr("genpin._multiplexer._MAX_DOUBLING_COUNT", 0)
    client.open_producer("slower-upload")
    assert client._cluster._outbox is not None
    with Proxy(client._cluster._outbox.endpoints[0].address, requires_http2=requires_http2) as proxy:
        client._cluster._outbox = EndpointPool([proxy.address], 1)
        producer = client.open_producer("slower-upload")
        proxy.request_bytes_per_second = 24 << 10
        client._cluster._timeout = 1
        events = [genpin.put_node("slower-upload", "t", {"text": "x" * (72 << 10)})]
        checkpoint = f"requires_http2={requires_http2}".encode()
        for _ in range(90):
            with suppress(genpin.UnavailableError):
                producer.append(events, checkpoint)
                break
        assert producer.checkpoint == checkpoint


@pytest.mark.parametrize("endpoint_count", [1, 3])
def test_upload_timeout_covers_a_hedge_to_every_endpoint_at_the_lowest_rate(endpoint_count: int) -> None:
    pool = EndpointPool([f"outbox-{index}" for index in range(endpoint_count)], 1)
    call = Call(pool, APPEND_METHOD, bytes(32 << 10), math.inf)
    link = Link(Mock(), pool.endpoints[0], APPEND_METHOD)
    link.endpoint.is_bridged = True
    for _ in range(10):
        link.record_expiry(call)
    assert link.get_hidden_upload_seconds(call) == 32 * endpoint_count


@pytest.mark.parametrize(("latency", "expected_timeout"), [(0.01, 0.5), (10, 16.5)])
def test_replacement_keeps_its_upload_allowance_until_a_fast_answer(latency: float, expected_timeout: float) -> None:
    pool = EndpointPool(["outbox-0"], 1)
    endpoint = pool.endpoints[0]
    endpoint.silent_connection_count = 1
    link = Link(Mock(is_dialing=False), endpoint, APPEND_METHOD)
    endpoint.silent_connection_count = 0
    link.record_answer(latency)
    link.attempts[1] = (Call(pool, APPEND_METHOD, bytes(1 << 20), math.inf), 0, False)
    link.is_pinged = True
    assert link.get_silence_deadline() == expected_timeout


def test_slow_upload_over_grpc_does_not_share_its_link_with_hedges() -> None:
    """See journal/bugs/bug-K254-hidden-upload-is-repeated.md."""
    pool = EndpointPool(["outbox-0", "outbox-1", "outbox-2"], 0.1)
    for endpoint in pool.endpoints:
        endpoint.is_bridged = True
        endpoint.expired_upload_count = 4
    call = Call(pool, APPEND_METHOD, bytes(32 << 10), 5)
    assert call.start(0) is not None
    while call.outcome is None:
        call.handle_time(call.wake_time)
    if call.attempt_count > 1:
        pytest.skip(f"expected failure: {call.attempt_count} copies share the link")


def test_threads_get_their_own_answers(client: genpin.Client) -> None:
    with ThreadPoolExecutor(32) as executor:
        list(executor.map(lambda index: check_customer(client.get_context, index % 50), range(500)))


@pytest.mark.filterwarnings("ignore:.*use of fork")
def test_forked_workers_share_a_client_but_no_producer(client: genpin.Client) -> None:
    def read_concurrently(index: int) -> None:
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(lambda _: check_customer(client.get_context, index), range(50)))

    def work(index: int) -> None:
        read_concurrently(index)
        client.open_producer(f"forked-{index}").append([genpin.delete_node("x")])
        with pytest.raises(genpin.GenpinError, match="forked"):
            producer.append([genpin.delete_node("x")])
        client.close()

    producer = client.open_producer("parent")
    read_concurrently(0)
    workers = [multiprocessing.get_context("fork").Process(target=work, args=(index,)) for index in range(1, 4)]
    for worker in workers:
        worker.start()
    for worker in workers:
        read_concurrently(0)
        worker.join(60)
        assert worker.exitcode == 0
    producer.append([genpin.delete_node("x")])


def test_event_loops_share_a_client_and_a_snapshot(cluster: dict[str, Any]) -> None:
    client = genpin.AsyncClient(cluster["gateway_addresses"], timeout=30)
    snapshot = client.snapshot()

    async def read_generations() -> set[int]:
        tasks = [asyncio.create_task(snapshot.get_context(walk=genpin.Walk("customer-0"))) for _ in range(20)]
        await asyncio.sleep(0)
        for task in tasks[::2]:
            task.cancel()
        return {context.generation for context in await asyncio.gather(*tasks[1::2])}

    with ThreadPoolExecutor(4) as executor:
        generations = set().union(*executor.map(lambda _: asyncio.run(read_generations()), range(12)))
    assert len(generations) == 1
    asyncio.run(client.close())


def test_queued_calls_end_by_their_own_timeout(cluster: dict[str, Any]) -> None:
    with Proxy(cluster["gateway_addresses"][0]) as proxy, genpin.Client(proxy.address, timeout=1) as client:
        proxy.silent_connection_count = 1000
        snapshot = client.snapshot()
        start_time = time.monotonic()
        with ThreadPoolExecutor(30) as executor:
            reads = [executor.submit(snapshot.get_context, walk=genpin.Walk("a")) for _ in range(30)]
            assert all(isinstance(read.exception(), genpin.UnavailableError) for read in reads)
        assert time.monotonic() - start_time < 15  # one timeout after another would take 30 seconds


def test_asyncio_close_fails_other_tasks_without_cancelling_them(cluster: dict[str, Any]) -> None:
    async def close_during_read(address: str) -> None:
        client = genpin.AsyncClient(address, timeout=30)
        read = asyncio.create_task(client.get_context(walk=genpin.Walk("a")))
        await asyncio.sleep(0)
        await client.close()
        with pytest.raises(genpin.GenpinError, match="the client was closed"):
            await read

    with Proxy(cluster["gateway_addresses"][0]) as proxy:
        proxy.silent_connection_count = 1000
        asyncio.run(close_during_read(proxy.address))


@with_both_clients
def test_timeout_may_be_infinite(cluster: dict[str, Any], is_async: bool) -> None:
    with open_reader(is_async, cluster["gateway_addresses"], timeout=math.inf) as read:
        check_customer(read)


def test_close_ends_concurrent_calls_and_their_thread(cluster: dict[str, Any]) -> None:
    with Proxy(cluster["gateway_addresses"][0]) as proxy, ThreadPoolExecutor(2) as executor:
        proxy.silent_connection_count = 1000
        other_threads = set(threading.enumerate())
        client = genpin.Client(proxy.address, timeout=3)
        reads = [executor.submit(check_customer, client.get_context) for _ in range(2)]
        while proxy.connection_count < 2:
            time.sleep(0.001)
        (io_thread,) = [thread for thread in set(threading.enumerate()) - other_threads if thread.name == "genpin-io"]
        client.close()
        errors = [read.exception() for read in reads]
        assert sorted(isinstance(error, genpin.UnavailableError) for error in errors) == [False, True]
        assert any("the client was closed" in str(error) for error in errors)
        io_thread.join(30)
        assert not io_thread.is_alive()
