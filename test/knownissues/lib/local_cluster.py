"""Runs a genpin cluster without replication on free loopback ports."""

import contextlib
import http.client
import json
import random
import socket
import struct
import subprocess
import time

from harness import PORT_RANGE

LOOPBACK_HOST = "127.0.0.1"

_allocated_ports = set()


class CheckFailure(Exception):
    """The product's behavior differs from the expected one."""


class ApiError(Exception):
    """An HTTP response with a status other than 200."""

    def __init__(self, body):
        super().__init__(body.get("message", str(body)))
        self.reason = next((detail["reason"] for detail in body.get("details", []) if "reason" in detail), "")


def wait_until(get_result, description, timeout_seconds=20):
    """Return the first true result of get_result. API and connection errors count as false."""
    deadline, last_error = time.monotonic() + timeout_seconds, None
    while time.monotonic() < deadline:
        try:
            if result := get_result():
                return result
        except (ApiError, OSError, http.client.HTTPException) as error:
            last_error = error
        time.sleep(0.03)
    raise CheckFailure(f"timeout after {timeout_seconds} s waiting until {description}; last error: {last_error}")


def allocate_port():
    for port in random.SystemRandom().sample(PORT_RANGE, min(500, len(PORT_RANGE))):
        with socket.socket() as listener, contextlib.suppress(OSError):
            listener.bind((LOOPBACK_HOST, port))
            if port not in _allocated_ports:
                _allocated_ports.add(port)
                return port
    raise CheckFailure(f"no free port in {PORT_RANGE}")


def call_grpc(port, method, message):
    """Make one unary gRPC call over plaintext HTTP/2 and return the encoded response message."""

    def encode_frame(frame_type, flags, stream_id, payload):
        return len(payload).to_bytes(3, "big") + struct.pack(">BBI", frame_type, flags, stream_id) + payload

    headers = {
        ":method": "POST",
        ":scheme": "http",
        ":path": method,
        ":authority": LOOPBACK_HOST,
        "content-type": "application/grpc",
        "te": "trailers",
    }
    header_block = b"".join(
        bytes([0, len(name)]) + name.encode() + bytes([len(value)]) + value.encode() for name, value in headers.items()
    )
    data_type, headers_type, settings_type, end_stream_flag, end_headers_flag = 0, 1, 4, 1, 4
    with socket.create_connection((LOOPBACK_HOST, port), timeout=10) as connection, connection.makefile("rb") as reader:
        connection.sendall(
            b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
            + encode_frame(settings_type, 0, 0, b"")
            + encode_frame(headers_type, end_headers_flag, 1, header_block)
            + encode_frame(data_type, end_stream_flag, 1, struct.pack(">BI", 0, len(message)) + message)
        )
        while len(header := reader.read(9)) == 9:
            payload = reader.read(int.from_bytes(header[:3], "big"))
            if header[3] == data_type:
                return payload[5:]
            if header[3] == headers_type and header[4] & end_stream_flag:
                raise CheckFailure(f"{method} returned no message")
    raise ConnectionError(f"{method}: the connection was closed")


class Cluster:
    """One outbox node, coordinator and gateway, and one replica of each shard, so that no sibling hides a fault."""

    def __init__(self, binary_path, directory, engine="memory", shard_count=1, settings=None):
        self.binary_path, self.directory = binary_path, directory
        self.config_path = directory / "cluster.yaml"
        self.roles, self.ports, self.http_ports, self.processes = {}, {}, {}, {}
        config = {
            "cluster_id": f"local-{random.SystemRandom().getrandbits(32)}",
            "outbox": {"partition_count": 1, "sets": [{"nodes": [self._add_node("outbox", "outbox")]}]},
            "coordinators": [self._add_node("coordinator", "coordinator")],
            "gateways": [self._add_node("gateway", "gateway")],
            "stores": {
                store: {
                    "engine": engine,
                    "shard_count": shard_count,
                    "replicas": [
                        self._add_node("store", f"{store}-{shard}") | {"shard": shard} for shard in range(shard_count)
                    ],
                }
                for store in ("feature", "graph", "document")
            },
        }
        directory.mkdir()
        self.config_path.write_text(json.dumps(config | (settings or {})))
        self.replica_names = [name for name, role in self.roles.items() if role == "store"]

    def _add_node(self, role, name):
        self.roles[name], self.ports[name], self.http_ports[name] = role, allocate_port(), allocate_port()
        return {
            "name": name,
            "address": f"{LOOPBACK_HOST}:{self.ports[name]}",
            "http_address": f"{LOOPBACK_HOST}:{self.http_ports[name]}",
        }

    def __enter__(self):
        try:
            for name in self.roles:
                self.start_node(name)
            self.wait_until_serving()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for name in list(self.processes):
            self.kill_node(name)

    def start_process(self, name, arguments, environment=None):
        with open(self.directory / f"{name}.log", "ab") as log_file:
            self.processes[name] = subprocess.Popen(
                [self.binary_path, *arguments, "--config", self.config_path],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env=environment,
            )

    def start_node(self, name):
        self.start_process(name, [self.roles[name], "--name", name])

    def kill_node(self, name):
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def read_log(self, name):
        return (self.directory / f"{name}.log").read_text(errors="replace")

    def wait_until_serving(self):
        wait_until(lambda: self.read_context({"features": {"entity_id": "probe"}}), "the cluster answers a read")

    def call_http(self, name, path, body=None, timeout_seconds=10):
        connection = http.client.HTTPConnection(LOOPBACK_HOST, self.http_ports[name], timeout=timeout_seconds + 5)
        with contextlib.closing(connection):
            headers = {"Grpc-Timeout": f"{int(timeout_seconds * 1000)}m"}
            connection.request(
                "GET" if body is None else "POST", path, None if body is None else json.dumps(body), headers
            )
            response = connection.getresponse()
            result = json.loads(response.read())
        if response.status != 200:
            raise ApiError(result)
        return result

    def extend_schema(self, schema):
        return self.call_http("gateway", "/v1/schema", schema)

    def append_events(self, events):
        return self.call_http("outbox", "/v1/append", {"transactions": [{"events": events}]})

    def read_context(self, request, timeout_seconds=5):
        return self.call_http("gateway", "/v1/context", request, timeout_seconds)
