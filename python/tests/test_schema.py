"""Tests of changes of the schema."""

import pytest

import genpin


def test_dropped_column_and_group_stay_in_an_earlier_snapshot(client: genpin.Client) -> None:
    client.extend_schema({"kept": {"first": "string", "second": "int64", "third": "bool"}, "dropped": {"x": "bool"}})
    rows = {"kept": {"first": "text", "second": 2, "third": True}, "dropped": {"x": True}}
    session = client.session()
    session.observe(client.open_producer("drop").append(genpin.put_features("drop", *row) for row in rows.items()))
    snapshot = session.snapshot()
    features = genpin.Features("drop")
    assert snapshot.get_context(features=features).features == rows

    with pytest.raises(TypeError):
        client.drop_from_schema(columns={"kept": "second"})
    version = client.drop_from_schema(groups=["dropped"], columns={"kept": ["second"]})
    assert client.drop_from_schema(groups=["dropped"]) == version
    session.observe(client.open_producer("drop").append([genpin.delete_node("drop")]))
    assert session.get_context(features=features).features == {"kept": {"first": "text", "third": True}}
    assert snapshot.get_context(features=features).features == rows
