"""Tests of the erasure of entities."""

import genpin


def test_the_call_and_the_event_erase_an_entity(client: genpin.Client) -> None:
    client.extend_schema({"erased": {"name": "string"}})
    entity_ids = ["erased-ann", 4711, "erased-carl"]
    session = client.session()
    producer = client.open_producer("erasure")
    session.observe(producer.append([genpin.put_features(entity, "erased", {"name": "x"}) for entity in entity_ids]))

    session.observe(client.erase("erased-ann"))
    session.observe(producer.append([genpin.erase_entity(4711)]))
    context = session.get_context(features=genpin.Features(entity_ids))
    assert list(context.features_by_entity) == ["erased-carl"]
