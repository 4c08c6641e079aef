"""A receipt means saved, a refusal means never applied, and every other error says that the outcome is unknown."""

import contextlib
import sys
from collections.abc import Callable, Iterator
from types import FrameType
from typing import Any

import pytest

import genpin
from genpin._call import Call
from genpin._errors import new_timeout_error
from genpin._frames import APPEND_METHOD
from genpin.v1 import append_pb2


@contextlib.contextmanager
def intercept_call(client: genpin.Client, method: str, handle: Callable[[Call], None]) -> Iterator[None]:
    """Give the client's next call of method to handle instead of the network."""
    run_call = client._drivers.run_call
    with pytest.MonkeyPatch.context() as patch:

        def run_or_handle(call: Call) -> None:
            if not call.method.endswith(method):
                return run_call(call)
            patch.undo()
            return handle(call)

        patch.setattr(client._drivers, "run_call", run_or_handle)
        yield


def delay_attempt(client: genpin.Client, append: Callable[[], object]) -> Callable[[], object]:
    """Make append time out, and return a function that delivers its request and returns the outcome."""
    delayed: list[Call] = []

    def handle(call: Call) -> None:
        delayed.append(call)
        call.outcome = new_timeout_error("the test")

    with intercept_call(client, APPEND_METHOD, handle), pytest.raises(genpin.UnavailableError) as failure:
        append()
    assert failure.value.is_outcome_unknown

    def deliver() -> object:
        call = Call(delayed[0].pool, APPEND_METHOD, delayed[0].request, client._cluster.get_deadline())
        client._drivers.run_call(call)
        return call.outcome

    return deliver


def read_groups(client: genpin.Client, receipt: genpin.Receipt, entity_id: str) -> set[str]:
    session = client.session()
    session.observe(receipt)
    return set(session.get_context(features=genpin.Features(entity_id)).features)


@pytest.mark.parametrize("is_staged", [False, True])
def test_refused_append_is_never_applied(client: genpin.Client, is_staged: bool) -> None:
    name = f"refused-{is_staged}"
    client.extend_schema({"first": {"value": "bool"}, "next": {"value": "bool"}})
    producer = client.open_producer(name)
    save: Callable[[list[genpin.Event]], Any] = producer.stage if is_staged else producer.append
    save([genpin.put_features(name, "first", {})])
    refused = [genpin.put_features(name, name, {})]
    deliver = delay_attempt(client, lambda: save(refused))
    with pytest.raises(genpin.InvalidArgumentError) as failure:
        save(refused)
    assert not failure.value.is_outcome_unknown
    client.extend_schema({name: {"value": "bool"}})
    assert isinstance(deliver(), genpin.StreamFencedError)
    receipt = save([genpin.put_features(name, "next", {})]) or producer.commit()
    assert read_groups(client, receipt, name) == {"first", "next"}


def test_attempt_that_arrives_before_the_new_epoch_gets_a_receipt(client: genpin.Client) -> None:
    producer = client.open_producer("late")
    events = [genpin.put_features("late", "late", {})]
    deliver = delay_attempt(client, lambda: producer.append(events))

    def deliver_and_lose_response(call: Call) -> None:
        client.extend_schema({"late": {"value": "bool"}})
        assert isinstance(deliver(), bytes)
        client._drivers.run_call(call)
        call.outcome = new_timeout_error("the test")

    with intercept_call(client, "OpenStream", deliver_and_lose_response), pytest.raises(genpin.UnavailableError):
        producer.append(events)
    assert read_groups(client, producer.append(events), "late") == {"late"}


def test_fenced_repetition_has_an_unknown_outcome(client: genpin.Client) -> None:
    producer = client.open_producer("takeover")
    events = [genpin.delete_node("x")]
    deliver = delay_attempt(client, lambda: producer.append(events, b"saved"))
    deliver()
    assert client.open_producer("takeover").checkpoint == b"saved"
    with pytest.raises(genpin.StreamFencedError) as failure:
        producer.append(events, b"saved")
    assert failure.value.is_outcome_unknown


def test_duplicate_of_a_first_attempt_is_an_error(client: genpin.Client) -> None:
    def answer_as_duplicate(call: Call) -> None:
        call.attempt_count = 1
        call.outcome = append_pb2.AppendResponse(duplicate=True).SerializeToString()

    producer = client.open_producer("other-writer")
    with intercept_call(client, APPEND_METHOD, answer_as_duplicate):
        for _ in range(2):
            with pytest.raises(genpin.StreamFencedError, match="another writer"):
                producer.append([genpin.delete_node("x")])


def test_interruption_at_any_line_loses_no_later_append(client: genpin.Client) -> None:
    client.extend_schema({"next": {"value": "bool"}})
    remaining_line_count = 0

    def interrupt(frame: FrameType, event: str, _: object) -> Any:
        nonlocal remaining_line_count
        if event == "line":
            remaining_line_count -= 1
            if remaining_line_count == -1:
                raise KeyboardInterrupt
        return interrupt if frame.f_code.co_filename.endswith("_producer.py") else None

    line_count = 0
    while remaining_line_count <= 0:
        line_count += 1
        remaining_line_count = line_count
        name = f"interrupted-{line_count}"
        producer = client.open_producer("interrupted")
        events = [genpin.delete_node(name)]
        with contextlib.suppress(KeyboardInterrupt):
            sys.settrace(interrupt)
            try:
                producer.append(events)
            finally:
                sys.settrace(None)
        try:
            receipt = producer.append([genpin.put_features(name, "next", {})])
        except genpin.GenpinError as error:
            assert "repeat it" in str(error)
            producer.append(events)
        else:
            assert read_groups(client, receipt, name) == {"next"}


def test_fenced_producer_does_not_renew_its_epoch(client: genpin.Client) -> None:
    producer = client.open_producer("fenced-renewal")
    events = [genpin.put_features("x", "absent", {})]
    delay_attempt(client, lambda: producer.append(events))
    successor = client.open_producer("fenced-renewal")
    with pytest.raises(genpin.StreamFencedError):
        producer.append(events)
    successor.append([genpin.delete_node("x")])


def test_delayed_open_does_not_fence_the_producer_of_its_repetition(client: genpin.Client) -> None:
    delayed: list[Call] = []

    def handle(call: Call) -> None:
        delayed.append(call)
        call.outcome = new_timeout_error("the test")

    with intercept_call(client, "OpenStream", handle), pytest.raises(genpin.UnavailableError):
        client.open_producer("delayed-open")
    producer = client.open_producer("delayed-open")
    delivery = Call(delayed[0].pool, delayed[0].method, delayed[0].request, client._cluster.get_deadline())
    client._drivers.run_call(delivery)
    assert isinstance(delivery.outcome, bytes)
    producer.append([genpin.put_node("delayed-open", "t")])

    client.open_producer("delayed-open")
    with pytest.raises(genpin.StreamFencedError):
        producer.append([genpin.put_node("delayed-open", "t")])


def test_delayed_open_does_not_fence_the_producer_of_another_client(client: genpin.Client) -> None:
    delayed: list[Call] = []

    def handle(call: Call) -> None:
        delayed.append(call)
        call.outcome = new_timeout_error("the test")

    with intercept_call(client, "OpenStream", handle), pytest.raises(genpin.UnavailableError):
        client.open_producer("abandoned-open")
    client._cluster.failed_open_ids.clear()  # Another client does not know the request_id.
    producer = client.open_producer("abandoned-open")
    delivery = Call(delayed[0].pool, delayed[0].method, delayed[0].request, client._cluster.get_deadline())
    client._drivers.run_call(delivery)
    assert isinstance(delivery.outcome, genpin.GenpinError)
    assert delivery.outcome.reason == "STALE_REQUEST"
    producer.append([genpin.put_node("abandoned-open", "t")])


def test_open_succeeds_after_the_failed_call_was_superseded(client: genpin.Client) -> None:
    def lose_response(call: Call) -> None:
        client._drivers.run_call(call)
        call.outcome = new_timeout_error("the test")

    with intercept_call(client, "OpenStream", lose_response), pytest.raises(genpin.UnavailableError):
        client.open_producer("superseded-open")
    client.delete_stream("superseded-open")
    client.open_producer("superseded-open").append([genpin.put_node("superseded-open", "t")])


def test_repetition_with_a_consumed_iterator_is_refused(client: genpin.Client) -> None:
    producer = client.open_producer("consumed-iterator")
    events = [genpin.put_node("consumed-iterator", "customer")]
    consumed, empty = iter(events), iter(events[:0])
    for iterator in (consumed, empty):
        client._cluster._outbox = None  # The call fails before it sends the part.
        with (
            intercept_call(
                client, "GetEndpoints", lambda call: setattr(call, "outcome", new_timeout_error("the test"))
            ),
            pytest.raises(genpin.UnavailableError),
        ):
            producer.stage(iterator)
    with pytest.raises(genpin.GenpinError, match="has consumed this iterator"):
        producer.stage(consumed)
    with pytest.raises(genpin.GenpinError, match="has consumed this iterator"):
        producer.append(consumed, b"end")
    producer.stage(empty)
    saved = iter(events)
    producer.stage(saved)
    producer.stage(saved)
    session = client.session()
    session.observe(producer.commit())
    walk = session.get_context(walk=genpin.Walk("consumed-iterator")).walk
    assert walk is not None and walk.start is not None
