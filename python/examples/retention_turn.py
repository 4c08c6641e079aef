"""One turn of a retention assistant: several reads that all see the same generation.

Run `genpin up --demo`, then `python retention_turn.py customer-0`.
"""

import os
import sys

import genpin

TOPICS = ["signal", "battery", "billing", "roaming", "sim", "repair"]


def embed_topic(topic: str) -> list[float]:
    """Return a query vector. The demo has one dimension per topic; a real assistant calls its embedding model."""
    return [float(topic == other) for other in TOPICS]


def prepare_turn(client: genpin.Client, customer_id: str) -> str:
    """Return what the agent should know about a customer."""
    walk = genpin.Walk(customer_id, ["has_contract", "has_device"])
    with client.snapshot() as snapshot:
        context = snapshot.get_context(features=genpin.Features(customer_id))
        if not context.features:
            return f"{customer_id} is unknown"
        dropped_calls = context.features["usage"]["dropped_calls"]
        topic = "signal" if isinstance(dropped_calls, int) and dropped_calls > 3 else "billing"
        # However long the model thinks here, the next reads agree with the first.
        models = [step.target.properties["model"] for step in snapshot.iterate_walk(walk) if step.hop == 2]
        search = genpin.Documents(embed_topic(topic), k=3, filters={"model": models})
        articles = snapshot.get_context(documents=search).documents
    account = context.features["account"]
    lines = [
        f"generation {context.generation}: churn risk {account['churn_risk']}",
        f"billed for {account['device_model']}, owns {', '.join(models)}",
    ]
    return "\n".join(lines + [f"{article.id}: {article.text}" for article in articles])


if __name__ == "__main__":
    with genpin.Client(os.environ.get("GENPIN_GATEWAY", "127.0.0.1:7400")) as demo_client:
        print(prepare_turn(demo_client, sys.argv[1] if len(sys.argv) > 1 else "customer-0"))
