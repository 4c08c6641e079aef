"""Tests of named vectors, own documents and fetches."""

import hashlib

import pytest

import genpin
from genpin import Documents


def test_named_vectors_and_own_documents(client: genpin.Client) -> None:
    client.add_vector("python", 2, "inner_product")
    labels = {"suite": "own"}
    session = client.session()
    producer = client.open_producer("own")

    def list_documents(documents: Documents) -> list[tuple[str, str]]:
        return [(document.owner_id, document.text) for document in session.get_context(documents=documents).documents]

    events = [
        genpin.put_document("own-a", "shared é", labels=labels),
        genpin.put_vector("own-a", "python", [1, 0], text="shared é"),
        genpin.put_document("own-a", "summary", labels=labels, owner_id=7),
        genpin.put_vector("own-a", "python", [2, 0], text_sha256=hashlib.sha256(b"summary").hexdigest(), owner_id=7),
    ]
    session.observe(producer.append(events))
    search = Documents([1, 0], filters=labels, vector_name="python", owner_id=7)
    assert list_documents(search) == [("7", "summary"), ("", "shared é")]
    assert list_documents(Documents([1, 0], vector_name="python")) == [("", "shared é")]
    assert list_documents(Documents(ids=["own-a", "absent"], owner_id=7)) == [("7", "summary"), ("", "shared é")]

    session.observe(producer.append([genpin.put_node(7, "customer")]))
    at_start = Documents(ids=["own-a"], owner_id=genpin.AtHop(0))
    assert session.get_context(walk=genpin.Walk(7), documents=at_start).documents[0].text == "summary"

    missing_count = session.get_context(documents=search).missing_vector_count
    session.observe(producer.append([genpin.delete_vector("own-a", "python"), genpin.mark_invalid(events[3], "NaN")]))
    assert session.get_context(documents=search).missing_vector_count == missing_count + 2
    retractions = [genpin.retract_document("own-a", owner_id=7), genpin.delete_vector("own-a", "python", owner_id=7)]
    session.observe(producer.append(retractions))
    assert list_documents(Documents(ids=["own-a"], owner_id=7)) == [("", "shared é")]

    client.drop_from_schema(vectors=["python"])
    session.observe(producer.append([genpin.retract_document("own-a")]))
    with pytest.raises(genpin.InvalidArgumentError, match="dropped"):
        list_documents(search)


def test_ambiguous_arguments_are_refused(client: genpin.Client) -> None:
    with pytest.raises(ValueError, match="owner_id"):
        genpin.put_document("a", "a private text", owner_id="")
    with pytest.raises(ValueError, match="text_sha256"):
        genpin.put_vector("a", "python", [1, 0])
    with pytest.raises(ValueError, match="at least one id"):
        client.get_context(documents=Documents(ids="abc"))


def test_recall_and_exact(client: genpin.Client) -> None:
    producer = client.open_producer("recall")
    version = client.add_vector("python-recall", 2)
    assert client.set_recall(0.9, "python-recall") > version
    events = [
        genpin.put_document("recall-a", "text"),
        genpin.put_vector("recall-a", "python-recall", [1, 0], text="text"),
    ]
    session = client.session()
    session.observe(producer.append(events))
    context = session.get_context(documents=Documents([1, 0], vector_name="python-recall", exact=True))
    assert [document.id for document in context.documents] == ["recall-a"]
    with pytest.raises(genpin.GenpinError, match="exact"):
        client.get_context(documents=Documents(ids=["recall-a"], exact=True))
    with pytest.raises(genpin.GenpinError, match=r"expected 0\.5 to 1"):
        client.set_recall(95, "python-recall")
    with pytest.raises(ValueError, match="no such vector"):
        client.set_recall(0.9, "absent")
    client.drop_from_schema(vectors=["python-recall"])
    session.observe(producer.append([genpin.retract_document("recall-a")]))


def test_text_finds_an_error_code_in_any_case(client: genpin.Client) -> None:
    client.add_keywords()
    session = client.session()
    events = [genpin.put_document("code", "Error E-4012: locked"), genpin.put_document("parts", "Plan E costs 4012")]
    session.observe(client.open_producer("keywords").append(events))
    documents = session.get_context(documents=Documents(text="e-4012", k=2)).documents
    assert [document.id for document in documents] == ["code", "parts"]
    fused = session.get_context(documents=Documents([1, 0, 0, 0, 0, 0], text="e-4012", k=2)).documents
    assert "code" in [document.id for document in fused]
    assert fused[0].score == pytest.approx(1 / 61)
