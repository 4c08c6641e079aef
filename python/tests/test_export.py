"""Tests of named snapshots, and of DuckDB's reading of an export."""

import json
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event
from typing import Any

import pytest
from conftest import run_cluster

import genpin

duckdb = pytest.importorskip("duckdb")

ENTITY_COUNT = 2000


def write_versions(client: genpin.Client, has_enough: Event, is_stopped: Event) -> list[tuple[int, int, int]]:
    """Rewrite or delete random entities in all three stores, and return each generation, entity and version."""
    generator = random.Random(1)
    writes = []
    producer = client.open_producer("versions")
    version = 0
    while not is_stopped.is_set():
        version += 1
        entities = generator.sample(range(ENTITY_COUNT), 50)
        events = []
        for entity in entities:
            name = f"e{entity}"
            if version % 5 == 0:
                events += [genpin.delete_features(name, "usage"), genpin.delete_node(name)]
                events += [genpin.delete_edge(name, "owns", "phone"), genpin.retract_document(name)]
                continue
            events += [
                genpin.put_features(name, "usage", {"version": version, "half": version / 2, "note": None}),
                genpin.put_node(name, "customer", {"version": version}),
                genpin.put_edge(name, "owns", "phone", {"version": version}),
                genpin.put_document(name, f"é{version}", vector=[version, 1], labels={"version": str(version)}),
            ]
        generation = producer.append(events).generation
        writes += [(generation, entity, version) for entity in entities]
        if version == 100:
            has_enough.set()
    return writes


def test_duckdb_reads_the_model_at_the_exported_generation(binary: Path, tmp_path: Path) -> None:
    with (
        run_cluster(binary, tmp_path / "cluster") as cluster,
        genpin.Client(cluster["gateway_addresses"], timeout=60) as client,
    ):

        def run_command(*arguments: str | Path) -> dict[str, Any]:
            command = [binary, *arguments, "--config", cluster["config_path"], "--json", "--timeout", "60s"]
            return json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)

        client.extend_schema({"usage": {"version": "int64", "half": "float32", "note": "string"}}, dimension=2)
        has_enough = Event()
        is_stopped = Event()
        with ThreadPoolExecutor() as executor:
            writer = executor.submit(write_versions, client, has_enough, is_stopped)
            writer.add_done_callback(lambda _: has_enough.set())
            has_enough.wait()
            try:
                snapshot = run_command("snapshot", "create", "campaign", "--ttl", "1m")
                manifest = run_command("export", tmp_path / "export", "--snapshot", "campaign")
            finally:
                is_stopped.set()
        assert manifest["generation"] == snapshot["generation"]
        model = {
            f"e{entity}": version
            for generation, entity, version in writer.result()
            if generation <= int(snapshot["generation"])
        }
        model = {name: version for name, version in model.items() if version % 5 != 0}
        name = min(model)
        context = client.snapshot(snapshot["lease_token"]).get_context(features=genpin.Features(name))
        assert context.features["usage"]["version"] == model[name]

    def read_table(columns: str, directory: str) -> list[tuple[Any, ...]]:
        pattern = str(tmp_path / "export" / directory / "*.parquet")
        return duckdb.execute(f"SELECT {columns} FROM read_parquet(?) ORDER BY 1", [pattern]).fetchall()

    rows = sorted(model.items())
    assert manifest["row_counts"] == dict.fromkeys(["features/usage", "nodes", "edges", "documents"], len(rows))
    assert read_table("entity_id, version, half, note", "features/usage") == [
        (name, version, version / 2, None) for name, version in rows
    ]
    assert read_table("id, type, (properties->>'version')::INT", "nodes") == [
        (name, "customer", version) for name, version in rows
    ]
    assert read_table("source_id, target_id, (properties->>'version')::INT", "edges") == [
        (name, "phone", version) for name, version in rows
    ]
    assert read_table("id, text, labels, vector, owner_id", "documents") == [
        (name, f"é{version}", [f"version={version}"], [version, 1], None) for name, version in rows
    ]
