"""Tests of predicates on hops and documents."""

from datetime import UTC, date, datetime, timedelta, timezone
from decimal import Decimal
from typing import Any

import numpy as np
import pytest

import genpin
from genpin import Documents, FromWalk, Hop, Label, Property, Walk

VECTOR = [1, 1, 2, 3, 5, 8]
NEW_YEAR = datetime(2030, 1, 1, tzinfo=UTC)


def test_predicates_filter_hops_and_documents(client: genpin.Client) -> None:
    late = datetime(2030, 1, 1, 0, 30, tzinfo=timezone(timedelta(hours=1)))
    manual = {"model": "X2", "price": 9.5, "published": date(2030, 1, 2)}
    labels = {"suite": "where"}
    events = [
        genpin.put_node("where-ann", "customer", {"since": NEW_YEAR}),
        genpin.put_node("where-1", "device", {"model": "X1", "status": "cancelled"}),
        genpin.put_node("where-2", "device", {"model": "X2", "status": "active"}),
        genpin.put_node("where-3", "device", {"model": "X3", "status": "active"}),
        genpin.put_edge("where-ann", "owns", "where-1", {"until": NEW_YEAR}),
        genpin.put_edge("where-ann", "owns", "where-2", {"until": NEW_YEAR}),
        genpin.put_edge("where-ann", "owns", "where-3", {"until": late}),
        genpin.put_document("where-a", "text", VECTOR, labels, manual | {"model": "X1"}),
        genpin.put_document("where-b", "text", VECTOR, labels, manual),
        genpin.put_document("where-c", "text", VECTOR, labels, manual | {"price": 10, "published": date(2029, 1, 1)}),
    ]
    session = client.session()
    session.observe(client.open_producer("where").append(events))
    hop = Hop("owns", edge=Property("until") >= NEW_YEAR, node=Property("status") == "active")

    def list_documents(where: genpin.Predicate) -> list[str]:
        documents = Documents(VECTOR, where=(Label("suite") == "where") & where)
        context = session.get_context(walk=Walk("where-ann", [hop]), documents=documents)
        assert context.walk is not None
        assert [step.target.id for step in context.walk.steps] == ["where-2"]
        return [document.id.removeprefix("where-") for document in context.documents]

    assert list_documents(Property("model") == FromWalk(1, "model")) == ["b", "c"]
    assert list_documents(Property("model") != FromWalk(1, "model")) == ["a"]
    assert list_documents(Property("published", "time") > FromWalk(0, "since")) == ["a", "b"]
    assert list_documents((Property("price") > Decimal("9.5")) | Property("model").is_in({"X1", "X9"})) == ["a", "c"]
    assert list_documents(~Property("absent").exists() & (Property("price") < 10)) == ["a", "b"]
    assert list_documents(Property("model").is_in([])) == []
    found = session.get_context(documents=Documents(VECTOR, k=1, filters=labels, omit_text=True)).documents[0]
    assert found.properties == {"model": "X1", "price": 9.5, "published": "2030-01-02"}


def test_chains_are_flat() -> None:
    chain = Property("p") == 0
    for number in range(1, 30):
        chain |= Property("p") == number
    assert len(chain.message.any_of) == 30


def test_numpy_scalar_counts_alike_on_both_sides() -> None:
    price: Any = np.float32(19.9)
    assert list((price == Property("p")).message.values) == ["19.9"]
    assert (price >= Property("p")).message == (Property("p") <= price).message


def test_mistakes_are_refused(client: genpin.Client) -> None:
    with pytest.raises(TypeError, match="use &"):
        _ = 1 < Property("p") < 3
    with pytest.raises(ValueError, match="exists"):
        Property("p").is_in([None])
    with pytest.raises(ValueError, match="one type"):
        Property("p").is_in([1, "a"])
    with pytest.raises(ValueError, match="compare_as"):
        _ = Property("p") < FromWalk(1, "q")
    with pytest.raises(ValueError, match="expected a Predicate"):
        client.get_context(documents=Documents(VECTOR, where="p = 1"))  # type: ignore[arg-type]
    with pytest.raises(genpin.InvalidArgumentError, match="only documents have labels"):
        client.get_context(walk=Walk("a", [Hop("owns", node=Label("p") == 1)]))
