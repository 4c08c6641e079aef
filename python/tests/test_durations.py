"""Tests of extreme values of max_staleness and timeout."""

import asyncio
import math
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from decimal import Decimal
from typing import Any

import pytest

import genpin

HUGE_SECONDS = [math.inf, 1e300, 1e12, 1e10, pytest.param(10**400, id="10**400")]
INVALID_SECONDS = [math.nan, -math.inf, -1, 0, pytest.param(-(10**400), id="-10**400"), "5s", timedelta(seconds=5)]


@pytest.mark.parametrize("seconds", HUGE_SECONDS)
def test_huge_max_staleness_accepts_any_age(client: genpin.Client, seconds: float) -> None:
    assert client.get_context(walk=genpin.Walk("a"), max_staleness=seconds).generation > 0


@pytest.mark.parametrize("seconds", ["60", "inf", Decimal(60)])
def test_durations_are_converted_with_float(cluster: dict[str, Any], seconds: Any) -> None:
    with genpin.Client(cluster["gateway_addresses"], timeout=seconds) as client:
        assert client.get_context(walk=genpin.Walk("a"), max_staleness=seconds).generation > 0


@pytest.mark.parametrize("seconds", [*INVALID_SECONDS, None])
def test_timeout_must_be_a_positive_number(cluster: dict[str, Any], seconds: Any) -> None:
    with pytest.raises(genpin.InvalidArgumentError) as raised:
        genpin.Client(cluster["gateway_addresses"], timeout=seconds)
    assert raised.value.field == "timeout"


@pytest.mark.parametrize("seconds", INVALID_SECONDS)
def test_max_staleness_must_be_a_positive_number(client: genpin.Client, seconds: Any) -> None:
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
