"""Tests of the erasure of entities."""

import genpin
from genpin._document_cache import Body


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


def test_erasure_deletes_a_marked_key(client: genpin.Client) -> None:
    client.extend_schema({}, unique_keys=["erased_phone"])
    marks = [
        genpin.mark_invalid(genpin.put_key("erased_phone", number, entity_id), "the number has no country")
        for number, entity_id in [("555", "erased-dora"), ("556", "x" * 1025)]
    ]
    session = client.session()
    client.open_producer("erased-keys").append(marks)
    session.observe(client.erase("erased-dora"))
    context = session.get_context(walk=genpin.Walk(genpin.Key("erased_phone", "555")))
    assert context.keys["erased_phone", "555"] is None


def test_the_document_cache_forgets_its_bodies_after_an_hour() -> None:
    cache = genpin.DocumentCache()
    key = (1, "article", 7)
    cache.store_bodies([(key, Body("text", [], b""))])
    epoch = cache.get_state().epoch
    assert cache.load_body(key) is not None

    cache._expiry_time -= 3600
    assert cache.get_state().oldest_epoch > epoch
    assert cache.load_body(key) is None
