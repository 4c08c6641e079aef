"""The Python counterpart of application/main.go. It runs with the client of the previous release."""

import sys

import genpin

NAME = "python_application"


def format_row(context: genpin.Context) -> str:
    """Return the values of the application's group."""
    return ",".join(f"{column}={value}" for column, value in context.features[NAME].items())


with genpin.Client(sys.argv[1].split(","), ca_file=sys.argv[2], token=sys.argv[3], timeout=60) as client:
    producer = client.open_producer(NAME)
    session = client.session()
    snapshot = session.snapshot()
    features = genpin.Features(NAME, [NAME])
    for line in sys.stdin:
        revision = int(line)
        client.extend_schema({NAME: {f"column_{revision}": "int64"}})
        session.observe(producer.append([genpin.put_features(NAME, NAME, {f"column_{revision}": revision})]))
        session_row = format_row(session.get_context(features=features))
        print("session", session_row, "snapshot", format_row(snapshot.get_context(features=features)))
