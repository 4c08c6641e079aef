"""Send each request on standard input through the Python client. Messages are lines of protobuf JSON.

The first argument is a JSON object with the keyword arguments of genpin.Client. The second names the stream of
AppendRequests, or is empty for GetContextRequests.
"""

import dataclasses
import functools
import json
import operator
import sys
from typing import Any

from google.protobuf import json_format
from google.rpc import code_pb2

import genpin
from genpin.v1 import append_pb2


def convert_filter(label_filter: dict[str, Any]) -> genpin.FromWalk | list[str]:
    """Return the value of a LabelFilter in Documents.filters."""
    if "from_walk" in label_filter:
        return genpin.FromWalk(label_filter["from_walk"].get("hop", 0), label_filter["from_walk"]["property"])
    return label_filter["values"]


def convert_predicate(message: dict[str, Any] | None) -> genpin.Predicate | None:
    """Return a Predicate, built with the operators of the client."""
    return None if message is None else build_predicate(message)


def build_predicate(message: dict[str, Any]) -> genpin.Predicate:
    """Return the Predicate of a message."""
    if "all_of" in message:
        return functools.reduce(operator.and_, map(build_predicate, message["all_of"]))
    if "any_of" in message:
        return functools.reduce(operator.or_, map(build_predicate, message["any_of"]))
    if "none_of" in message:
        return ~build_predicate({"any_of": message["none_of"]})
    if "label" in message:
        return genpin.Label(message["label"]).is_in(message["values"])
    if message["operator"] == "OPERATOR_EXISTS":
        return genpin.Property(message["property"]).exists()
    subject = genpin.Property(message["property"], message["type"].removeprefix("VALUE_TYPE_").lower())
    operand = convert_filter({"values": []} | message)
    comparisons = {
        "LESS_THAN": operator.lt,
        "AT_MOST": operator.le,
        "GREATER_THAN": operator.gt,
        "AT_LEAST": operator.ge,
    }
    result: genpin.Predicate = comparisons.get(message["operator"].removeprefix("OPERATOR_"), operator.eq)(
        subject, operand
    )
    return result


def convert_entity(reference: dict[str, Any]) -> str | genpin.Key | genpin.AtHop:
    """Return the value of an EntityReference."""
    if "key" in reference:
        return genpin.Key(**reference["key"])
    return reference.get("id") or genpin.AtHop(reference["walk_hop"])


def convert_walk(query: dict[str, Any]) -> genpin.Walk:
    """Return the Walk of a WalkQuery."""
    hops = query.pop("edge_types", [])
    for hop_filter in query.pop("filters", []):
        index = hop_filter["hop"] - 1
        edge = convert_predicate(hop_filter.get("edge"))
        hops[index] = genpin.Hop(hops[index], edge, convert_predicate(hop_filter.get("node")))
    if "start_key" in query:
        query["start_node_id"] = genpin.Key(**query.pop("start_key"))
    return genpin.Walk(edge_types=hops, **query)


def convert_request(request: dict[str, Any]) -> dict[str, Any]:
    """Return the keyword arguments of get_context."""
    arguments: dict[str, Any] = {}
    if "features" in request:
        query = request["features"]
        if "entities" in query:
            query["entity_id"] = [convert_entity(reference) for reference in query.pop("entities")]
        arguments["features"] = genpin.Features(**query)
    if "walk" in request:
        arguments["walk"] = convert_walk(request["walk"])
    if "documents" in request:
        query = request["documents"]
        filters = {label_filter["name"]: convert_filter(label_filter) for label_filter in query.pop("filters", [])}
        where = convert_predicate(query.pop("predicate", None))
        if "owner" in query:
            query["owner_id"] = convert_entity(query.pop("owner"))
        arguments["documents"] = genpin.Documents(filters=filters, where=where, **query)
    if "max_staleness" in request:
        arguments["max_staleness"] = float(request["max_staleness"].removesuffix("s"))
    return arguments


def convert_context(context: genpin.Context) -> dict[str, Any]:
    """Return context as a GetContextResponse, which has no written generations."""
    response = dataclasses.asdict(context)
    del response["publication_blocker"]
    for name in ("staleness", "lease_duration"):
        response[name] = f"{response[name]:.9f}s" if response[name] else None
    response["features"] = [
        {"entity_id": entity_id, "name": name, "values": values}
        for entity_id, groups in (response.pop("features_by_entity") or {"": context.features}).items()
        for name, values in groups.items()
    ]
    response["keys"] = [
        {"name": name, "value": value, "entity_id": entity_id} for (name, value), entity_id in context.keys.items()
    ]
    for document in response["documents"]:
        document["labels"] = [f"{name}={value}" for name, values in document["labels"].items() for value in values]
        document["properties"] = document["properties"] or None
    return response


def send_append(producer: genpin.Producer, request: append_pb2.AppendRequest) -> dict[str, Any]:
    """Return the AppendResponse, which is empty for a part."""
    if request.part.commit:
        return dataclasses.asdict(producer.commit(request.source_checkpoint))
    if request.HasField("part"):
        producer.stage(request.part.events)
        return {}
    return dataclasses.asdict(producer.append(request.transactions[0].events))


def answer_requests(client_arguments: str, stream: str) -> None:
    """Print the response or the error for each line of standard input."""
    with genpin.Client(**json.loads(client_arguments)) as client:
        open_producer_once = functools.cache(client.open_producer)
        for line in sys.stdin:
            try:
                if stream:
                    request = json_format.Parse(line, append_pb2.AppendRequest())
                    response = send_append(open_producer_once(stream), request)
                else:
                    response = convert_context(client.get_context(**convert_request(json.loads(line))))
                result = {"response": response}
            except genpin.GenpinError as error:
                code = code_pb2.Code.Value(error.code)
                failure = {"code": code, "reason": error.reason, "message": str(error), "metadata": error.metadata}
                result = {"error": failure}
            print(json.dumps(result), flush=True)


if __name__ == "__main__":
    answer_requests(*sys.argv[1:])
