"""Tests of the cache of document bodies."""

import os
import random
from typing import Any

import pytest

import genpin
from genpin import DocumentCache, Documents
from genpin._document_cache import Body, Key


class CountingCache(DocumentCache):
    load_count = 0
    miss_count = 0
    drops_bodies = False

    def load_body(self, key: Key) -> Body | None:
        body = super().load_body(key)
        self.load_count += 1
        self.miss_count += body is None
        return body

    def store_bodies(self, bodies: list[tuple[Key, Body]]) -> None:
        if not self.drops_bodies:
            super().store_bodies(bodies)


def put_revision(client: genpin.Client, indexes: list[int], revision: int) -> None:
    events = []
    for index in indexes:
        text = f"revision {revision} é " + "." * 1000
        labels = {"cache": [f"group-{index // 5}", "all"]}
        events.append(genpin.put_document(f"cache-{index}", text, labels=labels, properties={"revisions": [revision]}))
        events.append(genpin.put_vector(f"cache-{index}", "cached", [index], text=text))
    session = client.session()
    session.observe(client.open_producer("cache").append(events))
    session.get_context(documents=new_search(0))


def new_search(group: int) -> Documents:
    return Documents([1], filters={"cache": f"group-{group}"}, vector_name="cached")


@pytest.fixture
def uncached(cluster: dict[str, Any]) -> Any:
    with genpin.Client(cluster["gateway_addresses"], timeout=30, document_cache=DocumentCache(0)) as client:
        client.add_vector("cached", 1, "inner_product")
        put_revision(client, list(range(50)), 0)
        yield client


@pytest.mark.parametrize("limit_bytes", [1, 50_000, 1 << 20])
def test_cache_changes_no_answer(cluster: dict[str, Any], uncached: genpin.Client, limit_bytes: int) -> None:
    cache = CountingCache(limit_bytes)
    generator = random.Random(1)
    with genpin.Client(cluster["gateway_addresses"][:1], timeout=30, document_cache=cache) as client:
        for step in range(60):
            if step % 10 == 9:
                put_revision(uncached, [generator.randrange(50)], step)
            search = new_search(generator.randrange(1 + generator.randrange(10)))
            documents = client.get_context(documents=search).documents
            assert len(documents) == 5
            assert documents == uncached.get_context(documents=search).documents
            documents[0].labels["cache"].clear()
            documents[0].properties["revisions"].clear()
    assert (cache.load_count > 0) == (limit_bytes > 1)
    assert cache.miss_count == 0


def test_read_is_repeated_if_a_body_is_missing(cluster: dict[str, Any], uncached: genpin.Client) -> None:
    cache = CountingCache()
    expected = uncached.get_context(documents=new_search(0)).documents
    with genpin.Client(cluster["gateway_addresses"][:1], timeout=30, document_cache=cache) as client:
        for cache.drops_bodies in (True, False, False):
            assert client.get_context(documents=new_search(0)).documents == expected
    assert (cache.load_count, cache.miss_count) == (10, 5)


def test_forked_process_has_its_own_id() -> None:
    cache = DocumentCache()
    parent_id = cache.get_state().id
    child = os.fork()
    if child == 0:
        os._exit(int(cache.get_state().id in (0, parent_id)))
    assert os.waitpid(child, 0)[1] == 0
    assert cache.get_state().id == parent_id


@pytest.mark.parametrize("limit_bytes", [-1, 1.5, "64MiB", True])
def test_invalid_limit_is_refused(limit_bytes: Any) -> None:
    with pytest.raises(ValueError, match="limit_bytes"):
        DocumentCache(limit_bytes)
