"""Tests of the policy for hedges and retries, with simulated time."""

import genpin
from genpin._call import Call
from genpin._endpoints import EndpointPool
from genpin._frames import READ_METHOD


def new_call(pool: EndpointPool, deadline: float = 5) -> Call:
    return Call(pool, READ_METHOD, b"", deadline)


def new_error(reason: str, code: str = "UNAVAILABLE") -> genpin.GenpinError:
    return genpin.GenpinError(reason, code, reason)


def test_overload_is_not_amplified() -> None:
    pool = EndpointPool("abc", 0.01)
    attempt_count = 0
    for _ in range(1000):
        call = new_call(pool)
        endpoint = call.start(1)
        while endpoint is not None:
            attempt_count += 1
            endpoint = call.handle_error(endpoint, new_error("OVERLOADED", "RESOURCE_EXHAUSTED"), 1)
        assert isinstance(call.outcome, genpin.GenpinError) and call.outcome.reason == "OVERLOADED"
    assert attempt_count <= 1010


def test_every_read_leaves_a_gateway_that_answers_only_pings() -> None:
    pool = EndpointPool("ab", 0.01)
    calls = [new_call(pool, 6) for _ in range(200)]
    for call in calls:
        call.preferred = "a"
        call.start(1)
    for call in calls:
        hedge = None
        while hedge is None:
            assert call.wake_time < 1.5
            hedge = call.handle_time(call.wake_time)
        assert hedge.address == "b"


def test_urgent_read_leaves_a_gateway_that_answers_other_reads() -> None:
    pool = EndpointPool("ab", 0.01)
    call = new_call(pool, 6)
    first = call.start(1)
    assert first is not None
    hedge = None
    while hedge is None:
        now = call.wake_time
        assert now < 4
        pool.record_answer(first, 0.001, now)
        while pool.budget.take_token():
            pass
        hedge = call.handle_time(now)
    assert now >= 2.25
    assert hedge is not first


def test_store_error_is_tried_on_three_gateways_and_outlasts_connection_errors() -> None:
    pool = EndpointPool("abcde", 0.01)
    call = new_call(pool)
    endpoint = call.start(1)
    for reason in ["STORE_UNAVAILABLE", "", "STORE_UNAVAILABLE", "STORE_UNAVAILABLE"]:
        assert endpoint is not None
        endpoint = call.handle_error(endpoint, new_error(reason), 1)
    assert endpoint is None and call.outcome is not None

    call = new_call(EndpointPool("ab", 0.01))
    endpoint = call.start(1)
    errors = iter([new_error("STORE_UNAVAILABLE")])
    now = 1.0
    while call.outcome is None:
        if endpoint is None:
            now = call.wake_time
            endpoint = call.handle_time(now)
        else:
            endpoint = call.handle_error(endpoint, next(errors, new_error("")), now)
    assert 4.8 < now <= 5
    assert isinstance(call.outcome, genpin.GenpinError) and call.outcome.reason == "STORE_UNAVAILABLE"
