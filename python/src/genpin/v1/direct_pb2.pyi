from genpin.v1 import common_pb2 as _common_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class CallBatch(_message.Message):
    __slots__ = ("calls",)
    CALLS_FIELD_NUMBER: _ClassVar[int]
    calls: _containers.RepeatedCompositeFieldContainer[Call]
    def __init__(self, calls: _Optional[_Iterable[_Union[Call, _Mapping]]] = ...) -> None: ...

class Call(_message.Message):
    __slots__ = ("id", "timeout_ms", "request", "send_time_us")
    ID_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    REQUEST_FIELD_NUMBER: _ClassVar[int]
    SEND_TIME_US_FIELD_NUMBER: _ClassVar[int]
    id: int
    timeout_ms: int
    request: bytes
    send_time_us: int
    def __init__(self, id: _Optional[int] = ..., timeout_ms: _Optional[int] = ..., request: _Optional[bytes] = ..., send_time_us: _Optional[int] = ...) -> None: ...

class CallResultBatch(_message.Message):
    __slots__ = ("results", "is_overloaded", "reads_other_sites")
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    IS_OVERLOADED_FIELD_NUMBER: _ClassVar[int]
    READS_OTHER_SITES_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[CallResult]
    is_overloaded: bool
    reads_other_sites: bool
    def __init__(self, results: _Optional[_Iterable[_Union[CallResult, _Mapping]]] = ..., is_overloaded: bool = ..., reads_other_sites: bool = ...) -> None: ...

class CallResult(_message.Message):
    __slots__ = ("id", "response", "error")
    ID_FIELD_NUMBER: _ClassVar[int]
    RESPONSE_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    id: int
    response: bytes
    error: _common_pb2.Error
    def __init__(self, id: _Optional[int] = ..., response: _Optional[bytes] = ..., error: _Optional[_Union[_common_pb2.Error, _Mapping]] = ...) -> None: ...
