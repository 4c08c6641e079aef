"""Tests of extreme values of max_staleness and timeout."""

import asyncio
import math
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest

import genpin

HUGE_SECONDS = [math.inf, 1e300, 1e12, 1e10, pytest.param(10**400, id="10**400")]


@pytest.mark.parametrize("seconds", HUGE_SECONDS)
def test_huge_max_staleness_accepts_any_age(client: genpin.Client, seconds: float) -> None:
    assert client.get_context(walk=genpin.Walk("a"), max_staleness=seconds).generation > 0


@pytest.mark.parametrize("seconds", [math.nan, -math.inf, -1, 0])
def test_max_staleness_must_be_positive(client: genpin.Client, seconds: float) -> None:
    with pytest.raises(genpin.InvalidArgumentError) as raised:
        client.get_context(walk=genpin.Walk("a"), max_staleness=seconds)
    assert raised.value.field == "max_staleness"


@pytest.mark.parametrize("seconds", HUGE_SECONDS)
def test_huge_timeout_is_accepted(cluster: dict[str, Any], seconds: float) -> None:
    events = [genpin.delete_node("huge-timeout")]
    with genpin.Client(cluster["gateway_addresses"], timeout=seconds) as client, ThreadPoolExecutor(4) as threads:
        assert client.get_context(walk=genpin.Walk("a")).generation > 0
        # All but the first append wait in the producer's queue.
        assert all(threads.map(client.open_producer("huge-timeout").append, [events] * 4))

    async def append_concurrently() -> None:
        async with genpin.AsyncClient(cluster["gateway_addresses"], timeout=seconds) as client:
            producer = await client.open_producer("huge-timeout")
            assert all(await asyncio.gather(producer.append(events), producer.append(events)))

    asyncio.run(append_concurrently())
