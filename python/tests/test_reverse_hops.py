"""Tests of hops against the direction of edges."""

import time

import pytest

import genpin


def test_reverse_hop_finds_the_edges_from_before_its_declaration(client: genpin.Client) -> None:
    events = [genpin.put_node(node_id, "entity") for node_id in ("reverse-ann", "reverse-bob", "reverse-phone")]
    events += [
        genpin.put_edge("reverse-ann", "rents", "reverse-phone", {"share": 1}),
        genpin.put_edge("reverse-bob", "rents", "reverse-phone", {"share": 2}),
    ]
    session = client.session()
    session.observe(client.open_producer("reverse").append(events))
    walk = genpin.Walk("reverse-phone", [genpin.Hop("rents", reverse=True)], page_size=1)
    with pytest.raises(genpin.InvalidArgumentError, match="reversible_edge_types"):
        session.get_context(walk=walk)

    client.extend_schema({}, reversible_edge_types=["rents"])
    deadline = time.monotonic() + 60
    while True:
        try:
            session.get_context(walk=walk)
            break
        except genpin.ReverseEdgesIncompleteError:
            assert time.monotonic() < deadline
            time.sleep(0.05)
    snapshot = session.snapshot()
    assert [step.target.id for step in snapshot.iterate_walk(walk)] == ["reverse-ann", "reverse-bob"]
    filtered = genpin.Walk("reverse-phone", [genpin.Hop("rents", edge=genpin.Property("share") > 1, reverse=True)])
    assert [step.target.id for step in snapshot.iterate_walk(filtered)] == ["reverse-bob"]
