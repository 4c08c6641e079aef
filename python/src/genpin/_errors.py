"""Typed errors, built from gRPC statuses."""

from collections.abc import Mapping

from google.rpc import code_pb2, error_details_pb2, status_pb2

from genpin.v1 import common_pb2


class GenpinError(Exception):
    """A failed call. `reason` is a stable identifier, or "" if the failure was in the connection."""

    is_outcome_unknown = False
    """Whether the append that raised this may have been saved, or may still be. Otherwise it is never applied."""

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


class InvalidItemError(GenpinError):
    """The read needs an item whose source has a value that cannot be saved. It fails until that row is corrected."""

    @property
    def row(self) -> str:
        """The row of the source."""
        return self.metadata.get("row", "")

    @property
    def column(self) -> str:
        """The column of the source."""
        return self.metadata.get("column", "")


class ReverseEdgesIncompleteError(GenpinError):
    """The cluster had not finished the backfill of a reverse hop's edges at the read's generation."""


class SourceLaggingError(GenpinError):
    """The read uses the data of a stream that is further behind its source than the caller has allowed."""

    @property
    def stream(self) -> str:
        """The stream that lags."""
        return self.metadata.get("stream", "")

    @property
    def source_status(self) -> str:
        """What the stream's producer last reported."""
        return self.metadata.get("source_status", "")


class OverloadedError(GenpinError):
    """The cluster shed the request."""


class StreamFencedError(GenpinError):
    """Another producer has opened the stream."""


class UnavailableError(GenpinError):
    """No server completed the call in time. The outcome of an append is unknown."""

    is_outcome_unknown = True


class StoreUnavailableError(UnavailableError):
    """A shard cannot serve the generation; `store` and `shard` name it."""


_TYPE_BY_REASON: dict[str, type[GenpinError]] = {
    "INVALID_ARGUMENT": InvalidArgumentError,
    "LIMIT_EXCEEDED": InvalidArgumentError,
    "LEASE_EXPIRED": LeaseExpiredError,
    "STALENESS_EXCEEDED": StalenessExceededError,
    "INVALID_ITEM": InvalidItemError,
    "REVERSE_EDGES_INCOMPLETE": ReverseEdgesIncompleteError,
    "SOURCE_LAGGING": SourceLaggingError,
    "OVERLOADED": OverloadedError,
    "STREAM_FENCED": StreamFencedError,
    "STORE_UNAVAILABLE": StoreUnavailableError,
    "STORE_LAGGING": StoreUnavailableError,
}


_CODE_NAMES = {number: name for name, number in code_pb2.Code.items()}


class InvalidValueError(InvalidArgumentError, ValueError):
    """A value that cannot be sent exactly."""


def new_value_error(field: str, value: object, expected: str) -> InvalidValueError:
    """Return the error for the unacceptable value of field."""
    text = f"{value!r:.80}"
    metadata = {"field": field, "value": text}
    return InvalidValueError(f"{field} is {text}: {expected}", "INVALID_ARGUMENT", "INVALID_ARGUMENT", metadata)


def new_connection_error(address: str, cause: object) -> UnavailableError:
    """Return the error for a connection that failed."""
    return UnavailableError(f"UNAVAILABLE: connection to {address}: {cause}", "UNAVAILABLE")


def new_closed_error() -> GenpinError:
    """Return the error for a call that was in progress when its client was closed."""
    return GenpinError("CANCELLED: the client was closed", "CANCELLED")


def new_timeout_error(awaited: str) -> UnavailableError:
    """Return the error for a call that has reached its timeout without any other."""
    return UnavailableError(f"DEADLINE_EXCEEDED: the timeout passed while waiting for {awaited}", "DEADLINE_EXCEEDED")


def new_unknown_outcome_error(cause: GenpinError) -> GenpinError:
    """Return cause as the error of an append that may have been saved."""
    if cause.is_outcome_unknown:
        return cause
    error = type(cause)(f"{cause}; the append may have been saved", cause.code, cause.reason, cause.metadata)
    error.is_outcome_unknown = True
    return error


def convert_error(error: common_pb2.Error) -> GenpinError:
    """Return the typed error of a failed call."""
    code = _CODE_NAMES.get(error.code, "UNKNOWN")
    default_type = UnavailableError if code in ("UNAVAILABLE", "DEADLINE_EXCEEDED") else GenpinError
    message = f"{error.reason or code}: {error.message}"
    return _TYPE_BY_REASON.get(error.reason, default_type)(message, code, error.reason, error.metadata)


def flatten_status(status: status_pb2.Status) -> common_pb2.Error:
    """Return a gRPC status in the form that errors have inside a stream."""
    info = error_details_pb2.ErrorInfo()
    for detail in status.details:
        detail.Unpack(info)
    return common_pb2.Error(code=status.code, message=status.message, reason=info.reason, metadata=info.metadata)


def convert_status(encoded: bytes) -> GenpinError:
    """Return the error for the calls of a stream that has ended with an encoded gRPC status."""
    error = flatten_status(status_pb2.Status.FromString(encoded))
    if not error.reason and error.code in (code_pb2.OK, code_pb2.CANCELLED, code_pb2.INTERNAL):
        error.code = code_pb2.UNAVAILABLE  # a proxy has closed or reset the stream
    return convert_error(error)
