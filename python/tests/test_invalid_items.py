"""Tests of invalid items and of documents without a vector."""

import pytest

import genpin

VECTOR = [6, 5, 4, 3, 2, 1]


def test_marks_fail_the_reads_that_need_them(client: genpin.Client) -> None:
    client.extend_schema({"marked": {"price": "float64"}})
    features = genpin.put_features("marked-1", "marked", {"price": 1.5})
    node = genpin.put_node("marked-2", "device")
    edge = genpin.put_edge("marked-1", "owns", "marked-3")
    document = genpin.put_document("marked-1", "text", VECTOR, {"owner": "marked"})
    puts = [features, node, edge, document]
    producer = client.open_producer("marked")
    session = client.session()
    marks = [
        genpin.mark_invalid(put, "the value is NaN", row=f"t {index}", column="c") for index, put in enumerate(puts)
    ]
    session.observe(producer.append([genpin.put_node("marked-1", "customer"), *marks]))

    with pytest.raises(genpin.InvalidItemError, match="the value is NaN") as raised:
        session.get_context(features=genpin.Features("marked-1"))
    assert (raised.value.store, raised.value.row, raised.value.column) == ("feature", "t 0", "c")
    for walk, row in [(genpin.Walk("marked-2"), "t 1"), (genpin.Walk("marked-1", ["owns"]), "t 2")]:
        with pytest.raises(genpin.InvalidItemError) as raised:
            session.get_context(walk=walk)
        assert raised.value.row == row
    query = genpin.Documents(VECTOR, filters={"owner": "marked"})
    context = session.get_context(documents=query)
    assert (context.documents, context.invalid_document_count) == ([], 1)

    session.observe(producer.append([*puts, genpin.put_document("marked-2", "text", None, {"owner": "marked"})]))
    context = session.get_context(features=genpin.Features("marked-1"), documents=query)
    assert context.features == {"marked": {"price": 1.5}}
    assert ([found.id for found in context.documents], context.invalid_document_count) == (["marked-1"], 0)


def test_empty_vector_and_other_events_are_refused() -> None:
    with pytest.raises(ValueError, match="or None"):
        genpin.put_document("a", "text", [])
    with pytest.raises(ValueError, match="expected put_features"):
        genpin.mark_invalid(genpin.delete_node("a"), "cause")
