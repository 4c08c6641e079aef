"""What a client withholds from an overloaded gateway."""

import genpin
from genpin._call import Call
from genpin._endpoints import EndpointPool
from genpin._frames import READ_METHOD
from genpin._throttle import Throttle


def test_overloaded_gateway_gets_a_pause_and_then_a_window() -> None:
    throttle = Throttle()
    assert not throttle.should_withhold(True, 1000, True, now=10)
    throttle.record_results(1, is_overloaded=True, attempt_count=3, now=10)
    assert [throttle.should_withhold(False, 2, False, now=10.1) for _ in range(9)] == [True] * 8 + [False]
    assert throttle.should_withhold(False, 3, False, now=10.1)
    assert throttle.should_withhold(True, 0, False, now=10.1)
    throttle.record_results(1, is_overloaded=False, attempt_count=3, now=10.2)
    assert not throttle.should_withhold(False, 3, False, now=10.2)
    assert not throttle.should_withhold(True, 1000, False, now=11)


def test_overload_lasts_while_the_gateway_is_silent() -> None:
    throttle = Throttle()
    throttle.record_results(1, is_overloaded=True, attempt_count=1, now=10)
    assert all(throttle.should_withhold(False, 1, True, now=10 + step / 2) for step in range(10))


def test_withheld_read_fails_only_if_every_gateway_is_overloaded() -> None:
    call = Call(EndpointPool(["a", "b"], 0.01), READ_METHOD, b"", deadline=15)
    first = call.start(10)
    assert first is not None
    second = call.handle_withholding(first, 10)
    assert second is not None and second is not first
    assert call.handle_withholding(second, 10) is None
    assert isinstance(call.outcome, genpin.GenpinError)
    assert (call.outcome.reason, call.outcome.code) == ("OVERLOADED", "RESOURCE_EXHAUSTED")
