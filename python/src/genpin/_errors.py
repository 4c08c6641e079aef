"""Typed errors, built from gRPC statuses."""

from collections.abc import Mapping

import grpc
from google.rpc import error_details_pb2, status_pb2


class GenpinError(Exception):
    """A failed call. `reason` is a stable identifier, or "" if the failure was in the connection."""

    def __init__(self, message: str, code: str = "", reason: str = "", metadata: Mapping[str, str] | None = None):
        super().__init__(message)
        self.code = code
        self.reason = reason
        self.metadata = dict(metadata or {})

    @property
    def store(self) -> str | None:
        """The store at fault: "feature", "graph" or "document"."""
        return self.metadata.get("store")

    @property
    def shard(self) -> int | None:
        """The shard at fault."""
        return int(self.metadata["shard"]) if "shard" in self.metadata else None

    @property
    def field(self) -> str | None:
        """The request field that was refused."""
        return self.metadata.get("field")


class InvalidArgumentError(GenpinError):
    """The request was refused and changed nothing."""


class LeaseExpiredError(GenpinError):
    """The generation of a snapshot or page token is no longer retained."""


class StalenessExceededError(GenpinError):
    """No generation is within max_staleness."""


class OverloadedError(GenpinError):
    """The cluster shed the request."""


class StreamFencedError(GenpinError):
    """Another producer has opened the stream."""


class UnavailableError(GenpinError):
    """No server completed the call in time. The outcome of an append is unknown."""


class StoreUnavailableError(UnavailableError):
    """A shard cannot serve the generation; `store` and `shard` name it."""


_TYPE_BY_REASON: dict[str, type[GenpinError]] = {
    "INVALID_ARGUMENT": InvalidArgumentError,
    "LIMIT_EXCEEDED": InvalidArgumentError,
    "LEASE_EXPIRED": LeaseExpiredError,
    "STALENESS_EXCEEDED": StalenessExceededError,
    "OVERLOADED": OverloadedError,
    "STREAM_FENCED": StreamFencedError,
    "STORE_UNAVAILABLE": StoreUnavailableError,
    "STORE_LAGGING": StoreUnavailableError,
}


def convert_rpc_error(error: grpc.RpcError) -> GenpinError:
    """Return the typed error of a failed synchronous or asynchronous call."""
    info = error_details_pb2.ErrorInfo()
    for key, value in error.trailing_metadata() or ():
        if key == "grpc-status-details-bin":
            for detail in status_pb2.Status.FromString(value).details:
                detail.Unpack(info)
    code = error.code().name
    default_type = UnavailableError if code in ("UNAVAILABLE", "DEADLINE_EXCEEDED") else GenpinError
    message = f"{info.reason or code}: {error.details()}"
    return _TYPE_BY_REASON.get(info.reason, default_type)(message, code, info.reason, info.metadata)
