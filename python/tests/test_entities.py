"""Tests of reads that name their entities by unique keys and by hops."""

import genpin


def test_one_read_leads_from_a_key_to_the_features_of_a_walk(client: genpin.Client) -> None:
    client.extend_schema({"owner": {"name": "string"}}, unique_keys=["number"])
    events = [genpin.put_key("number", 555, "key-ann"), genpin.put_edge("key-ann", "owns", "key-phone")]
    for entity_id in ("key-ann", "key-phone"):
        events += [genpin.put_node(entity_id, "entity"), genpin.put_features(entity_id, "owner", {"name": entity_id})]
    session = client.session()
    producer = client.open_producer("keys")
    session.observe(producer.append(events))
    key = genpin.Key("number", 555)

    snapshot = session.snapshot()
    context = snapshot.get_context(features=genpin.Features(key))
    assert context.features == {"owner": {"name": "key-ann"}}
    assert context.keys == {("number", "555"): "key-ann"}
    context = snapshot.get_context(features=genpin.Features(genpin.AtHop(1)), walk=genpin.Walk(key, ["owns"]))
    assert context.features == {}
    assert context.features_by_entity == {"key-phone": {"owner": {"name": "key-phone"}}}

    session.observe(producer.append([genpin.delete_key("number", 555)]))
    context = session.get_context(features=genpin.Features([key, "key-phone"]))
    assert context.keys == {("number", "555"): None}
    assert list(context.features_by_entity) == ["key-phone"]
    assert [step.target.id for step in snapshot.iterate_walk(genpin.Walk(key, ["owns"]))] == ["key-phone"]
