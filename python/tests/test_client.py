"""Tests of both clients against a running cluster."""

import asyncio
import math
import os
import re
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import Any

import pytest
from faults import pause_nodes

import genpin


def test_values_keep_their_types(client: genpin.Client) -> None:
    columns = {
        "ratio": "float32",
        "total": "float64",
        "count": "int64",
        "flag": "bool",
        "note": "string",
        "gap": "bool",
    }
    client.extend_schema({"typed": columns})
    values = {"ratio": 0.1, "total": 2.0, "count": 2**63 - 1, "flag": True, "note": None}
    properties = {"seats": 3, "tags": ["a", {"b": 1.5}]}
    vector = [1, 2, 3, 4, 5, 6]
    events = [
        genpin.put_features("typed-1", "typed", values),
        genpin.put_node("typed-1", "customer", properties),
        genpin.put_document("typed-1", "text", vector, {"owner": ["typed-1", "a=b"]}),
    ]
    session = client.session()
    session.observe(client.open_producer("typed").append(events))
    context = session.get_context(
        features=genpin.Features("typed-1"),
        walk=genpin.Walk("typed-1"),
        documents=genpin.Documents(vector, filters={"owner": "a=b"}),
    )
    assert context.features == {"typed": values}
    assert isinstance(context.features["typed"]["total"], float)
    assert context.walk == genpin.WalkPage(genpin.Node("typed-1", "customer", properties), [], "")
    assert context.documents == [genpin.Document("typed-1", 1.0, "text", {"owner": ["typed-1", "a=b"]})]


def test_snapshot_and_pages_ignore_later_writes(client: genpin.Client) -> None:
    producer, session = client.open_producer("pages"), client.session()
    targets = [f"page-{index:02}" for index in range(25)]
    events = [genpin.put_node(node_id, "item") for node_id in ["pages", *targets]]
    session.observe(producer.append(events + [genpin.put_edge("pages", "has", target) for target in targets]))
    walk = genpin.Walk("pages", ["has"], page_size=4)
    with session.snapshot() as snapshot:
        generation = snapshot.get_context(walk=walk).generation
        steps = session.iterate_walk(walk)
        first_step = next(steps)
        session.observe(producer.append([genpin.delete_node(target) for target in targets]))
        assert list(session.iterate_walk(walk)) == []
        assert [step.target.id for step in [first_step, *steps]] == targets
        assert [step.target.id for step in snapshot.iterate_walk(walk)] == targets
        assert snapshot.get_context(walk=walk).generation == generation


def test_session_refuses_a_page_of_an_older_generation(client: genpin.Client) -> None:
    producer, session = client.open_producer("older-page"), client.session()
    events = [genpin.put_node("older-page", "t"), genpin.put_edge("older-page", "self", "older-page")]
    session.observe(producer.append(events))
    first_page = session.get_context(walk=genpin.Walk("older-page", ["self"] * 3, 1)).walk
    assert first_page is not None
    next_page = genpin.Walk("older-page", ["self"] * 3, 1, first_page.next_page_token)
    session.get_context(walk=next_page)
    session.observe(producer.append([genpin.delete_node("older-page")]))
    for reader in (session, session.snapshot()):
        with pytest.raises(genpin.InvalidArgumentError) as failure:
            reader.get_context(walk=next_page)
        assert failure.value.field == "walk.page_token"


def test_producer_resumes_and_is_fenced(client: genpin.Client) -> None:
    first = client.open_producer("fenced")
    with pytest.raises(genpin.InvalidArgumentError, match="no-such-group") as refused:
        first.append([genpin.delete_features("x", "no-such-group")])
    assert refused.value.field == "transactions[0].events[0].delete_features.group"
    first.append([genpin.delete_node("x")], b"first-position")
    first.append_transactions([], b"position-0")
    first.append_transactions([], b"position-1")
    assert client.open_producer("fenced").checkpoint == b"position-1"
    with pytest.raises(genpin.StreamFencedError):
        first.append([genpin.delete_node("x")])


def test_append_with_unknown_outcome_must_be_repeated(cluster: dict[str, Any]) -> None:
    with genpin.Client(cluster["gateway_addresses"], timeout=3) as client:
        producer = client.open_producer("unknown")
        with pause_nodes(cluster, "outbox-"), pytest.raises(genpin.UnavailableError):
            producer.append([genpin.delete_node("a")], b"1")
        with pytest.raises(genpin.GenpinError, match="repeat it"):
            producer.append([genpin.delete_node("b")], b"2")
        for _ in range(10):
            with suppress(genpin.UnavailableError):
                producer.append([genpin.delete_node("a")], b"1")
                break
        assert producer.checkpoint == b"1"


def test_reads_survive_a_paused_gateway_and_name_a_paused_store(cluster: dict[str, Any], client: genpin.Client) -> None:
    query = genpin.Features("customer-0")
    with pause_nodes(cluster, "gateway-0"):
        assert all("account" in client.get_context(features=query).features for _ in range(10))
    with pause_nodes(cluster, "document-"), pytest.raises(genpin.StoreUnavailableError) as failure:
        client.get_context(documents=genpin.Documents([1] * 6))
    assert failure.value.store == "document" and failure.value.shard in range(12)


def test_session_read_waits_for_publication(cluster: dict[str, Any], client: genpin.Client) -> None:
    session = client.session()
    with ThreadPoolExecutor() as executor:
        with pause_nodes(cluster, "document-"):
            session.observe(client.open_producer("waiting").append([genpin.put_node("waiting", "t")]))
            read = executor.submit(session.get_context, walk=genpin.Walk("waiting"))
            time.sleep(2)
        walk = read.result().walk
    assert walk is not None and walk.start is not None


def test_concurrent_asyncio_reads_share_one_snapshot(cluster: dict[str, Any]) -> None:
    async def run_reads() -> None:
        async with genpin.AsyncClient(cluster["gateway_addresses"], timeout=30) as client:
            producer, session = await client.open_producer("asyncio"), client.session()
            receipt = await producer.append([genpin.put_node("async", "t"), genpin.put_edge("async", "self", "async")])
            session.observe(receipt)
            async with session.snapshot() as snapshot:
                reads = [snapshot.get_context(features=genpin.Features(f"customer-{index}")) for index in range(50)]
                generations = {context.generation for context in await asyncio.gather(*reads)}
                assert len(generations) == 1
                assert generations.pop() >= receipt.generation
                assert [step.hop async for step in snapshot.iterate_walk(genpin.Walk("async", ["self"] * 3, 1))] == [
                    1,
                    2,
                    3,
                ]
            with pytest.raises(genpin.InvalidArgumentError, match="expected dimension 6"):
                await client.get_context(documents=genpin.Documents([1.0]))

    asyncio.run(run_reads())


def test_example_shows_one_generation(cluster: dict[str, Any]) -> None:
    example = Path(__file__).parents[1] / "examples" / "retention_turn.py"
    environment = os.environ | {"GENPIN_GATEWAY": cluster["gateway_addresses"][0]}
    output = subprocess.run(
        [sys.executable, example], env=environment, check=True, capture_output=True, text=True
    ).stdout
    assert re.search(r"billed for (\S+), owns \1\b", output)
    assert len(output.splitlines()) == 5


def test_example_serves_a_customer_without_devices(client: genpin.Client, cluster: dict[str, Any]) -> None:
    events = [
        genpin.put_features("no-device", "usage", {"dropped_calls": 0}),
        genpin.put_features("no-device", "account", {"churn_risk": 0.5, "device_model": "none"}),
    ]
    client.session(client.open_producer("no-device").append(events).session_token).get_context(
        features=genpin.Features("no-device")
    )
    example = Path(__file__).parents[1] / "examples" / "retention_turn.py"
    environment = os.environ | {"GENPIN_GATEWAY": cluster["gateway_addresses"][0]}
    output = subprocess.check_output([sys.executable, example, "no-device"], env=environment, text=True)
    assert output.splitlines()[1:] == ["billed for none, owns "]


def test_tokens_continue_a_session_and_a_snapshot(client: genpin.Client, cluster: dict[str, Any]) -> None:
    producer = client.open_producer("tokens")
    walk = genpin.Walk("tokens")
    first_receipt = producer.append([genpin.put_node("tokens", "first")])
    snapshot = client.session(first_receipt.session_token).snapshot()
    first_page = snapshot.get_context(walk=walk).walk
    second_receipt = producer.append([genpin.put_node("tokens", "second")])

    async def continue_reads() -> None:
        async with genpin.AsyncClient(cluster["gateway_addresses"], timeout=30) as other:
            session = other.session(second_receipt.session_token)
            session.observe(first_receipt)
            assert session.token == second_receipt.session_token
            assert (await session.get_context(walk=walk, max_staleness=60)).walk != first_page
            assert (await other.snapshot(snapshot.lease_token).get_context(walk=walk)).walk == first_page

    asyncio.run(continue_reads())
    assert client.snapshot(snapshot.lease_token).get_context(walk=walk).walk == first_page
    with pytest.raises(genpin.InvalidArgumentError, match="expected the session token"):
        client.session("abc")
    with pytest.raises(genpin.InvalidArgumentError, match="lease"):
        client.session(snapshot.lease_token).get_context(walk=walk)


def test_staged_parts_become_visible_together(client: genpin.Client) -> None:
    producer, session = client.open_producer("staged"), client.session()
    producer.stage([genpin.put_node("staged", "t"), genpin.put_edge("staged", "has", "staged-child")])
    producer.stage([genpin.put_node("staged-child", "t")])
    session.observe(client.open_producer("beside-staged").append([genpin.delete_node("x")]))
    assert session.get_context(walk=genpin.Walk("staged")).walk == genpin.WalkPage(None, [], "")
    session.observe(producer.commit(b"copied"))
    assert [step.target.id for step in session.iterate_walk(genpin.Walk("staged", ["has"]))] == ["staged-child"]
    session.observe(producer.append([genpin.delete_node("staged-child")]))
    assert list(session.iterate_walk(genpin.Walk("staged", ["has"]))) == []
    assert client.open_producer("staged").checkpoint == b"copied"


def test_staleness_follows_the_source_until_its_stream_is_deleted(client: genpin.Client) -> None:
    query = genpin.Features("customer-0")
    producer = client.open_producer("follower", follows_source=True)
    try:
        producer.report_source_progress(client.create_source_marker())
        producer.set_source_status("the source is down")
        time.sleep(2)
        with pytest.raises(genpin.StalenessExceededError, match="the source is down") as failure:
            client.get_context(features=query, max_staleness=1)
        assert failure.value.metadata["stream"] == "follower"
        blocker = client.get_context(features=query).publication_blocker
        assert blocker is not None and blocker.stream == "follower"
    finally:
        client.delete_stream("follower")
    with pytest.raises(genpin.GenpinError, match="STREAM_NOT_FOUND"):
        producer.append([genpin.delete_node("x")])


def test_lagging_source_fails_only_the_reads_of_its_data(client: genpin.Client) -> None:
    walk = genpin.Walk("customer-0", ["mirrors"])
    write_set = genpin.WriteSet(edge_types="mirrors")
    producer = client.open_producer("mirror", follows_source=True, max_source_lag=30, write_set=write_set)
    try:
        producer.set_source_status("copying")
        with client.snapshot() as snapshot:
            snapshot.get_context(features=genpin.Features("customer-0"))
            with pytest.raises(genpin.SourceLaggingError, match="within 30s") as failure:
                snapshot.get_context(walk=walk)
        assert failure.value.stream == "mirror"
        producer = client.open_producer("mirror", follows_source=True, max_source_lag=math.inf)
        session = client.session()
        session.observe(producer.append([genpin.delete_edge("x", "mirrors", "y")]))
        assert session.get_context(walk=walk).staleness is None
    finally:
        client.delete_stream("mirror")


def test_oversized_read_fails_alone(cluster: dict[str, Any]) -> None:
    async def run_reads() -> list[Any]:
        async with genpin.AsyncClient(cluster["gateway_addresses"], timeout=30) as client:
            sizes = [1, 9 << 20, 1]
            reads = [client.get_context(walk=genpin.Walk("x" * size)) for size in sizes]
            return await asyncio.gather(*reads, return_exceptions=True)

    types = [type(result) for result in asyncio.run(run_reads())]
    assert types == [genpin.Context, genpin.InvalidArgumentError, genpin.Context]
