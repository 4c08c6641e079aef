import datetime

from genpin.v1 import common_pb2 as _common_pb2
from google.protobuf import duration_pb2 as _duration_pb2
from google.protobuf import struct_pb2 as _struct_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class BackfillPhase(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    BACKFILL_PHASE_UNSPECIFIED: _ClassVar[BackfillPhase]
    BACKFILL_PHASE_OPEN: _ClassVar[BackfillPhase]
    BACKFILL_PHASE_FINISHED: _ClassVar[BackfillPhase]
    BACKFILL_PHASE_CANCELLED: _ClassVar[BackfillPhase]
    BACKFILL_PHASE_EXPIRED: _ClassVar[BackfillPhase]
BACKFILL_PHASE_UNSPECIFIED: BackfillPhase
BACKFILL_PHASE_OPEN: BackfillPhase
BACKFILL_PHASE_FINISHED: BackfillPhase
BACKFILL_PHASE_CANCELLED: BackfillPhase
BACKFILL_PHASE_EXPIRED: BackfillPhase

class AppendRequest(_message.Message):
    __slots__ = ("stream", "epoch", "first_sequence", "transactions", "source_checkpoint", "checkpoint_sequence", "source_marker", "source_status", "part", "open_request_id")
    STREAM_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    FIRST_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    TRANSACTIONS_FIELD_NUMBER: _ClassVar[int]
    SOURCE_CHECKPOINT_FIELD_NUMBER: _ClassVar[int]
    CHECKPOINT_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    SOURCE_MARKER_FIELD_NUMBER: _ClassVar[int]
    SOURCE_STATUS_FIELD_NUMBER: _ClassVar[int]
    PART_FIELD_NUMBER: _ClassVar[int]
    OPEN_REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    stream: str
    epoch: int
    first_sequence: int
    transactions: _containers.RepeatedCompositeFieldContainer[Transaction]
    source_checkpoint: bytes
    checkpoint_sequence: int
    source_marker: int
    source_status: str
    part: TransactionPart
    open_request_id: int
    def __init__(self, stream: _Optional[str] = ..., epoch: _Optional[int] = ..., first_sequence: _Optional[int] = ..., transactions: _Optional[_Iterable[_Union[Transaction, _Mapping]]] = ..., source_checkpoint: _Optional[bytes] = ..., checkpoint_sequence: _Optional[int] = ..., source_marker: _Optional[int] = ..., source_status: _Optional[str] = ..., part: _Optional[_Union[TransactionPart, _Mapping]] = ..., open_request_id: _Optional[int] = ...) -> None: ...

class TransactionPart(_message.Message):
    __slots__ = ("number", "events", "commit", "resume_position")
    NUMBER_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    COMMIT_FIELD_NUMBER: _ClassVar[int]
    RESUME_POSITION_FIELD_NUMBER: _ClassVar[int]
    number: int
    events: _containers.RepeatedCompositeFieldContainer[Event]
    commit: bool
    resume_position: bytes
    def __init__(self, number: _Optional[int] = ..., events: _Optional[_Iterable[_Union[Event, _Mapping]]] = ..., commit: bool = ..., resume_position: _Optional[bytes] = ...) -> None: ...

class AppendResponse(_message.Message):
    __slots__ = ("partition", "offset", "generation", "session_token", "duplicate", "is_upper_bound", "leader_address")
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    OFFSET_FIELD_NUMBER: _ClassVar[int]
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    SESSION_TOKEN_FIELD_NUMBER: _ClassVar[int]
    DUPLICATE_FIELD_NUMBER: _ClassVar[int]
    IS_UPPER_BOUND_FIELD_NUMBER: _ClassVar[int]
    LEADER_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    partition: int
    offset: int
    generation: int
    session_token: str
    duplicate: bool
    is_upper_bound: bool
    leader_address: str
    def __init__(self, partition: _Optional[int] = ..., offset: _Optional[int] = ..., generation: _Optional[int] = ..., session_token: _Optional[str] = ..., duplicate: bool = ..., is_upper_bound: bool = ..., leader_address: _Optional[str] = ...) -> None: ...

class Transaction(_message.Message):
    __slots__ = ("events",)
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    events: _containers.RepeatedCompositeFieldContainer[Event]
    def __init__(self, events: _Optional[_Iterable[_Union[Event, _Mapping]]] = ...) -> None: ...

class Event(_message.Message):
    __slots__ = ("put_features", "delete_features", "put_node", "delete_node", "put_edge", "delete_edge", "put_document", "retract_document", "mark_invalid", "put_key", "delete_key", "put_own_document", "retract_own_document", "put_vector", "delete_vector", "put_document_with_properties", "erase_entity")
    PUT_FEATURES_FIELD_NUMBER: _ClassVar[int]
    DELETE_FEATURES_FIELD_NUMBER: _ClassVar[int]
    PUT_NODE_FIELD_NUMBER: _ClassVar[int]
    DELETE_NODE_FIELD_NUMBER: _ClassVar[int]
    PUT_EDGE_FIELD_NUMBER: _ClassVar[int]
    DELETE_EDGE_FIELD_NUMBER: _ClassVar[int]
    PUT_DOCUMENT_FIELD_NUMBER: _ClassVar[int]
    RETRACT_DOCUMENT_FIELD_NUMBER: _ClassVar[int]
    MARK_INVALID_FIELD_NUMBER: _ClassVar[int]
    PUT_KEY_FIELD_NUMBER: _ClassVar[int]
    DELETE_KEY_FIELD_NUMBER: _ClassVar[int]
    PUT_OWN_DOCUMENT_FIELD_NUMBER: _ClassVar[int]
    RETRACT_OWN_DOCUMENT_FIELD_NUMBER: _ClassVar[int]
    PUT_VECTOR_FIELD_NUMBER: _ClassVar[int]
    DELETE_VECTOR_FIELD_NUMBER: _ClassVar[int]
    PUT_DOCUMENT_WITH_PROPERTIES_FIELD_NUMBER: _ClassVar[int]
    ERASE_ENTITY_FIELD_NUMBER: _ClassVar[int]
    put_features: PutFeatures
    delete_features: DeleteFeatures
    put_node: PutNode
    delete_node: DeleteNode
    put_edge: PutEdge
    delete_edge: DeleteEdge
    put_document: PutDocument
    retract_document: RetractDocument
    mark_invalid: MarkInvalid
    put_key: PutKey
    delete_key: DeleteKey
    put_own_document: PutOwnDocument
    retract_own_document: RetractOwnDocument
    put_vector: PutVector
    delete_vector: DeleteVector
    put_document_with_properties: PutDocument
    erase_entity: EraseEntity
    def __init__(self, put_features: _Optional[_Union[PutFeatures, _Mapping]] = ..., delete_features: _Optional[_Union[DeleteFeatures, _Mapping]] = ..., put_node: _Optional[_Union[PutNode, _Mapping]] = ..., delete_node: _Optional[_Union[DeleteNode, _Mapping]] = ..., put_edge: _Optional[_Union[PutEdge, _Mapping]] = ..., delete_edge: _Optional[_Union[DeleteEdge, _Mapping]] = ..., put_document: _Optional[_Union[PutDocument, _Mapping]] = ..., retract_document: _Optional[_Union[RetractDocument, _Mapping]] = ..., mark_invalid: _Optional[_Union[MarkInvalid, _Mapping]] = ..., put_key: _Optional[_Union[PutKey, _Mapping]] = ..., delete_key: _Optional[_Union[DeleteKey, _Mapping]] = ..., put_own_document: _Optional[_Union[PutOwnDocument, _Mapping]] = ..., retract_own_document: _Optional[_Union[RetractOwnDocument, _Mapping]] = ..., put_vector: _Optional[_Union[PutVector, _Mapping]] = ..., delete_vector: _Optional[_Union[DeleteVector, _Mapping]] = ..., put_document_with_properties: _Optional[_Union[PutDocument, _Mapping]] = ..., erase_entity: _Optional[_Union[EraseEntity, _Mapping]] = ...) -> None: ...

class EraseEntity(_message.Message):
    __slots__ = ("id",)
    ID_FIELD_NUMBER: _ClassVar[int]
    id: str
    def __init__(self, id: _Optional[str] = ...) -> None: ...

class EraseRequest(_message.Message):
    __slots__ = ("entity_ids", "source_marker")
    ENTITY_IDS_FIELD_NUMBER: _ClassVar[int]
    SOURCE_MARKER_FIELD_NUMBER: _ClassVar[int]
    entity_ids: _containers.RepeatedScalarFieldContainer[str]
    source_marker: int
    def __init__(self, entity_ids: _Optional[_Iterable[str]] = ..., source_marker: _Optional[int] = ...) -> None: ...

class PutFeatures(_message.Message):
    __slots__ = ("entity_id", "group", "values", "packed_row")
    ENTITY_ID_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    PACKED_ROW_FIELD_NUMBER: _ClassVar[int]
    entity_id: str
    group: str
    values: _struct_pb2.Struct
    packed_row: bytes
    def __init__(self, entity_id: _Optional[str] = ..., group: _Optional[str] = ..., values: _Optional[_Union[_struct_pb2.Struct, _Mapping]] = ..., packed_row: _Optional[bytes] = ...) -> None: ...

class DeleteFeatures(_message.Message):
    __slots__ = ("entity_id", "group")
    ENTITY_ID_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    entity_id: str
    group: str
    def __init__(self, entity_id: _Optional[str] = ..., group: _Optional[str] = ...) -> None: ...

class PutNode(_message.Message):
    __slots__ = ("id", "type", "properties")
    ID_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    PROPERTIES_FIELD_NUMBER: _ClassVar[int]
    id: str
    type: str
    properties: _struct_pb2.Struct
    def __init__(self, id: _Optional[str] = ..., type: _Optional[str] = ..., properties: _Optional[_Union[_struct_pb2.Struct, _Mapping]] = ...) -> None: ...

class DeleteNode(_message.Message):
    __slots__ = ("id",)
    ID_FIELD_NUMBER: _ClassVar[int]
    id: str
    def __init__(self, id: _Optional[str] = ...) -> None: ...

class PutEdge(_message.Message):
    __slots__ = ("source_id", "type", "target_id", "properties")
    SOURCE_ID_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    TARGET_ID_FIELD_NUMBER: _ClassVar[int]
    PROPERTIES_FIELD_NUMBER: _ClassVar[int]
    source_id: str
    type: str
    target_id: str
    properties: _struct_pb2.Struct
    def __init__(self, source_id: _Optional[str] = ..., type: _Optional[str] = ..., target_id: _Optional[str] = ..., properties: _Optional[_Union[_struct_pb2.Struct, _Mapping]] = ...) -> None: ...

class DeleteEdge(_message.Message):
    __slots__ = ("source_id", "type", "target_id")
    SOURCE_ID_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    TARGET_ID_FIELD_NUMBER: _ClassVar[int]
    source_id: str
    type: str
    target_id: str
    def __init__(self, source_id: _Optional[str] = ..., type: _Optional[str] = ..., target_id: _Optional[str] = ...) -> None: ...

class PutKey(_message.Message):
    __slots__ = ("name", "value", "entity_id")
    NAME_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    ENTITY_ID_FIELD_NUMBER: _ClassVar[int]
    name: str
    value: str
    entity_id: str
    def __init__(self, name: _Optional[str] = ..., value: _Optional[str] = ..., entity_id: _Optional[str] = ...) -> None: ...

class DeleteKey(_message.Message):
    __slots__ = ("name", "value")
    NAME_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    name: str
    value: str
    def __init__(self, name: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...

class PutDocument(_message.Message):
    __slots__ = ("id", "text", "labels", "vector", "properties")
    ID_FIELD_NUMBER: _ClassVar[int]
    TEXT_FIELD_NUMBER: _ClassVar[int]
    LABELS_FIELD_NUMBER: _ClassVar[int]
    VECTOR_FIELD_NUMBER: _ClassVar[int]
    PROPERTIES_FIELD_NUMBER: _ClassVar[int]
    id: str
    text: str
    labels: _containers.RepeatedScalarFieldContainer[str]
    vector: _containers.RepeatedScalarFieldContainer[float]
    properties: _struct_pb2.Struct
    def __init__(self, id: _Optional[str] = ..., text: _Optional[str] = ..., labels: _Optional[_Iterable[str]] = ..., vector: _Optional[_Iterable[float]] = ..., properties: _Optional[_Union[_struct_pb2.Struct, _Mapping]] = ...) -> None: ...

class RetractDocument(_message.Message):
    __slots__ = ("id",)
    ID_FIELD_NUMBER: _ClassVar[int]
    id: str
    def __init__(self, id: _Optional[str] = ...) -> None: ...

class PutOwnDocument(_message.Message):
    __slots__ = ("owner_id", "document")
    OWNER_ID_FIELD_NUMBER: _ClassVar[int]
    DOCUMENT_FIELD_NUMBER: _ClassVar[int]
    owner_id: str
    document: PutDocument
    def __init__(self, owner_id: _Optional[str] = ..., document: _Optional[_Union[PutDocument, _Mapping]] = ...) -> None: ...

class RetractOwnDocument(_message.Message):
    __slots__ = ("owner_id", "id")
    OWNER_ID_FIELD_NUMBER: _ClassVar[int]
    ID_FIELD_NUMBER: _ClassVar[int]
    owner_id: str
    id: str
    def __init__(self, owner_id: _Optional[str] = ..., id: _Optional[str] = ...) -> None: ...

class PutVector(_message.Message):
    __slots__ = ("id", "owner_id", "name", "vector", "text", "text_sha256")
    ID_FIELD_NUMBER: _ClassVar[int]
    OWNER_ID_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    VECTOR_FIELD_NUMBER: _ClassVar[int]
    TEXT_FIELD_NUMBER: _ClassVar[int]
    TEXT_SHA256_FIELD_NUMBER: _ClassVar[int]
    id: str
    owner_id: str
    name: str
    vector: _containers.RepeatedScalarFieldContainer[float]
    text: str
    text_sha256: str
    def __init__(self, id: _Optional[str] = ..., owner_id: _Optional[str] = ..., name: _Optional[str] = ..., vector: _Optional[_Iterable[float]] = ..., text: _Optional[str] = ..., text_sha256: _Optional[str] = ...) -> None: ...

class DeleteVector(_message.Message):
    __slots__ = ("id", "owner_id", "name")
    ID_FIELD_NUMBER: _ClassVar[int]
    OWNER_ID_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    id: str
    owner_id: str
    name: str
    def __init__(self, id: _Optional[str] = ..., owner_id: _Optional[str] = ..., name: _Optional[str] = ...) -> None: ...

class MarkInvalid(_message.Message):
    __slots__ = ("store", "item", "row", "column", "cause")
    STORE_FIELD_NUMBER: _ClassVar[int]
    ITEM_FIELD_NUMBER: _ClassVar[int]
    ROW_FIELD_NUMBER: _ClassVar[int]
    COLUMN_FIELD_NUMBER: _ClassVar[int]
    CAUSE_FIELD_NUMBER: _ClassVar[int]
    store: _common_pb2.Store
    item: Item
    row: str
    column: str
    cause: str
    def __init__(self, store: _Optional[_Union[_common_pb2.Store, str]] = ..., item: _Optional[_Union[Item, _Mapping]] = ..., row: _Optional[str] = ..., column: _Optional[str] = ..., cause: _Optional[str] = ...) -> None: ...

class OpenStreamRequest(_message.Message):
    __slots__ = ("stream", "request_id", "follows_source", "is_temporary", "resume_transaction", "expected_epoch", "previous_request_id", "max_source_lag", "write_set", "mapping_digest", "is_mapping_unchanged", "max_epoch")
    STREAM_FIELD_NUMBER: _ClassVar[int]
    REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    FOLLOWS_SOURCE_FIELD_NUMBER: _ClassVar[int]
    IS_TEMPORARY_FIELD_NUMBER: _ClassVar[int]
    RESUME_TRANSACTION_FIELD_NUMBER: _ClassVar[int]
    EXPECTED_EPOCH_FIELD_NUMBER: _ClassVar[int]
    PREVIOUS_REQUEST_ID_FIELD_NUMBER: _ClassVar[int]
    MAX_SOURCE_LAG_FIELD_NUMBER: _ClassVar[int]
    WRITE_SET_FIELD_NUMBER: _ClassVar[int]
    MAPPING_DIGEST_FIELD_NUMBER: _ClassVar[int]
    IS_MAPPING_UNCHANGED_FIELD_NUMBER: _ClassVar[int]
    MAX_EPOCH_FIELD_NUMBER: _ClassVar[int]
    stream: str
    request_id: int
    follows_source: bool
    is_temporary: bool
    resume_transaction: bool
    expected_epoch: int
    previous_request_id: int
    max_source_lag: _duration_pb2.Duration
    write_set: _common_pb2.WriteSet
    mapping_digest: int
    is_mapping_unchanged: bool
    max_epoch: int
    def __init__(self, stream: _Optional[str] = ..., request_id: _Optional[int] = ..., follows_source: bool = ..., is_temporary: bool = ..., resume_transaction: bool = ..., expected_epoch: _Optional[int] = ..., previous_request_id: _Optional[int] = ..., max_source_lag: _Optional[_Union[datetime.timedelta, _duration_pb2.Duration, _Mapping]] = ..., write_set: _Optional[_Union[_common_pb2.WriteSet, _Mapping]] = ..., mapping_digest: _Optional[int] = ..., is_mapping_unchanged: bool = ..., max_epoch: _Optional[int] = ...) -> None: ...

class DeleteStreamRequest(_message.Message):
    __slots__ = ("stream", "epoch")
    STREAM_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    stream: str
    epoch: int
    def __init__(self, stream: _Optional[str] = ..., epoch: _Optional[int] = ...) -> None: ...

class DeleteStreamResponse(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class CreateSourceMarkerRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class CreateSourceMarkerResponse(_message.Message):
    __slots__ = ("marker", "history_id", "format_version")
    MARKER_FIELD_NUMBER: _ClassVar[int]
    HISTORY_ID_FIELD_NUMBER: _ClassVar[int]
    FORMAT_VERSION_FIELD_NUMBER: _ClassVar[int]
    marker: int
    history_id: int
    format_version: int
    def __init__(self, marker: _Optional[int] = ..., history_id: _Optional[int] = ..., format_version: _Optional[int] = ...) -> None: ...

class ListItemsRequest(_message.Message):
    __slots__ = ("store", "shard", "min_generation", "only_invalid")
    STORE_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    MIN_GENERATION_FIELD_NUMBER: _ClassVar[int]
    ONLY_INVALID_FIELD_NUMBER: _ClassVar[int]
    store: _common_pb2.Store
    shard: int
    min_generation: int
    only_invalid: bool
    def __init__(self, store: _Optional[_Union[_common_pb2.Store, str]] = ..., shard: _Optional[int] = ..., min_generation: _Optional[int] = ..., only_invalid: bool = ...) -> None: ...

class ListItemsResponse(_message.Message):
    __slots__ = ("items", "shard_count", "marks")
    ITEMS_FIELD_NUMBER: _ClassVar[int]
    SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    MARKS_FIELD_NUMBER: _ClassVar[int]
    items: _containers.RepeatedCompositeFieldContainer[Item]
    shard_count: int
    marks: _containers.RepeatedCompositeFieldContainer[MarkInvalid]
    def __init__(self, items: _Optional[_Iterable[_Union[Item, _Mapping]]] = ..., shard_count: _Optional[int] = ..., marks: _Optional[_Iterable[_Union[MarkInvalid, _Mapping]]] = ...) -> None: ...

class ExportShardRequest(_message.Message):
    __slots__ = ("lease_token", "store", "shard")
    LEASE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    STORE_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    lease_token: str
    store: _common_pb2.Store
    shard: int
    def __init__(self, lease_token: _Optional[str] = ..., store: _Optional[_Union[_common_pb2.Store, str]] = ..., shard: _Optional[int] = ...) -> None: ...

class ExportShardResponse(_message.Message):
    __slots__ = ("shard_count", "rows", "schema")
    SHARD_COUNT_FIELD_NUMBER: _ClassVar[int]
    ROWS_FIELD_NUMBER: _ClassVar[int]
    SCHEMA_FIELD_NUMBER: _ClassVar[int]
    shard_count: int
    rows: bytes
    schema: _common_pb2.Schema
    def __init__(self, shard_count: _Optional[int] = ..., rows: _Optional[bytes] = ..., schema: _Optional[_Union[_common_pb2.Schema, _Mapping]] = ...) -> None: ...

class Item(_message.Message):
    __slots__ = ("id", "group", "node_type", "edge_type", "target_id", "value_hash", "key_name", "owner_id", "vector_name")
    ID_FIELD_NUMBER: _ClassVar[int]
    GROUP_FIELD_NUMBER: _ClassVar[int]
    NODE_TYPE_FIELD_NUMBER: _ClassVar[int]
    EDGE_TYPE_FIELD_NUMBER: _ClassVar[int]
    TARGET_ID_FIELD_NUMBER: _ClassVar[int]
    VALUE_HASH_FIELD_NUMBER: _ClassVar[int]
    KEY_NAME_FIELD_NUMBER: _ClassVar[int]
    OWNER_ID_FIELD_NUMBER: _ClassVar[int]
    VECTOR_NAME_FIELD_NUMBER: _ClassVar[int]
    id: str
    group: str
    node_type: str
    edge_type: str
    target_id: str
    value_hash: int
    key_name: str
    owner_id: str
    vector_name: str
    def __init__(self, id: _Optional[str] = ..., group: _Optional[str] = ..., node_type: _Optional[str] = ..., edge_type: _Optional[str] = ..., target_id: _Optional[str] = ..., value_hash: _Optional[int] = ..., key_name: _Optional[str] = ..., owner_id: _Optional[str] = ..., vector_name: _Optional[str] = ...) -> None: ...

class GetStreamRequest(_message.Message):
    __slots__ = ("stream",)
    STREAM_FIELD_NUMBER: _ClassVar[int]
    stream: str
    def __init__(self, stream: _Optional[str] = ...) -> None: ...

class StreamState(_message.Message):
    __slots__ = ("stream", "epoch", "next_sequence", "source_checkpoint", "partition", "leader_address", "idle_ms", "follows_source", "source_status", "is_temporary", "staged_part_count", "staged_event_count", "resume_position", "max_source_lag", "write_set", "is_source_checkpoint_omitted")
    STREAM_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    NEXT_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    SOURCE_CHECKPOINT_FIELD_NUMBER: _ClassVar[int]
    PARTITION_FIELD_NUMBER: _ClassVar[int]
    LEADER_ADDRESS_FIELD_NUMBER: _ClassVar[int]
    IDLE_MS_FIELD_NUMBER: _ClassVar[int]
    FOLLOWS_SOURCE_FIELD_NUMBER: _ClassVar[int]
    SOURCE_STATUS_FIELD_NUMBER: _ClassVar[int]
    IS_TEMPORARY_FIELD_NUMBER: _ClassVar[int]
    STAGED_PART_COUNT_FIELD_NUMBER: _ClassVar[int]
    STAGED_EVENT_COUNT_FIELD_NUMBER: _ClassVar[int]
    RESUME_POSITION_FIELD_NUMBER: _ClassVar[int]
    MAX_SOURCE_LAG_FIELD_NUMBER: _ClassVar[int]
    WRITE_SET_FIELD_NUMBER: _ClassVar[int]
    IS_SOURCE_CHECKPOINT_OMITTED_FIELD_NUMBER: _ClassVar[int]
    stream: str
    epoch: int
    next_sequence: int
    source_checkpoint: bytes
    partition: int
    leader_address: str
    idle_ms: int
    follows_source: bool
    source_status: str
    is_temporary: bool
    staged_part_count: int
    staged_event_count: int
    resume_position: bytes
    max_source_lag: _duration_pb2.Duration
    write_set: _common_pb2.WriteSet
    is_source_checkpoint_omitted: bool
    def __init__(self, stream: _Optional[str] = ..., epoch: _Optional[int] = ..., next_sequence: _Optional[int] = ..., source_checkpoint: _Optional[bytes] = ..., partition: _Optional[int] = ..., leader_address: _Optional[str] = ..., idle_ms: _Optional[int] = ..., follows_source: bool = ..., source_status: _Optional[str] = ..., is_temporary: bool = ..., staged_part_count: _Optional[int] = ..., staged_event_count: _Optional[int] = ..., resume_position: _Optional[bytes] = ..., max_source_lag: _Optional[_Union[datetime.timedelta, _duration_pb2.Duration, _Mapping]] = ..., write_set: _Optional[_Union[_common_pb2.WriteSet, _Mapping]] = ..., is_source_checkpoint_omitted: bool = ...) -> None: ...

class BeginBackfillRequest(_message.Message):
    __slots__ = ("store", "name", "require_unique_name", "replaced_group", "owner", "source_marker")
    STORE_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    REQUIRE_UNIQUE_NAME_FIELD_NUMBER: _ClassVar[int]
    REPLACED_GROUP_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    SOURCE_MARKER_FIELD_NUMBER: _ClassVar[int]
    store: _common_pb2.Store
    name: str
    require_unique_name: bool
    replaced_group: str
    owner: str
    source_marker: int
    def __init__(self, store: _Optional[_Union[_common_pb2.Store, str]] = ..., name: _Optional[str] = ..., require_unique_name: bool = ..., replaced_group: _Optional[str] = ..., owner: _Optional[str] = ..., source_marker: _Optional[int] = ...) -> None: ...

class BackfillChunk(_message.Message):
    __slots__ = ("store", "begin_generation", "sequence", "events", "live_stream", "source_checkpoint", "resume_position", "history_id")
    STORE_FIELD_NUMBER: _ClassVar[int]
    BEGIN_GENERATION_FIELD_NUMBER: _ClassVar[int]
    SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    EVENTS_FIELD_NUMBER: _ClassVar[int]
    LIVE_STREAM_FIELD_NUMBER: _ClassVar[int]
    SOURCE_CHECKPOINT_FIELD_NUMBER: _ClassVar[int]
    RESUME_POSITION_FIELD_NUMBER: _ClassVar[int]
    HISTORY_ID_FIELD_NUMBER: _ClassVar[int]
    store: _common_pb2.Store
    begin_generation: int
    sequence: int
    events: _containers.RepeatedCompositeFieldContainer[Event]
    live_stream: str
    source_checkpoint: bytes
    resume_position: bytes
    history_id: int
    def __init__(self, store: _Optional[_Union[_common_pb2.Store, str]] = ..., begin_generation: _Optional[int] = ..., sequence: _Optional[int] = ..., events: _Optional[_Iterable[_Union[Event, _Mapping]]] = ..., live_stream: _Optional[str] = ..., source_checkpoint: _Optional[bytes] = ..., resume_position: _Optional[bytes] = ..., history_id: _Optional[int] = ...) -> None: ...

class EndBackfillRequest(_message.Message):
    __slots__ = ("store", "begin_generation", "cancel", "history_id", "min_next_sequence")
    STORE_FIELD_NUMBER: _ClassVar[int]
    BEGIN_GENERATION_FIELD_NUMBER: _ClassVar[int]
    CANCEL_FIELD_NUMBER: _ClassVar[int]
    HISTORY_ID_FIELD_NUMBER: _ClassVar[int]
    MIN_NEXT_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    store: _common_pb2.Store
    begin_generation: int
    cancel: bool
    history_id: int
    min_next_sequence: int
    def __init__(self, store: _Optional[_Union[_common_pb2.Store, str]] = ..., begin_generation: _Optional[int] = ..., cancel: bool = ..., history_id: _Optional[int] = ..., min_next_sequence: _Optional[int] = ...) -> None: ...

class BackfillState(_message.Message):
    __slots__ = ("store", "name", "begin_generation", "next_sequence", "resume_position", "staged_event_count", "admitted_event_count", "phase", "end_generation", "session_token", "history_id", "replaced_group", "owner", "source_marker")
    STORE_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    BEGIN_GENERATION_FIELD_NUMBER: _ClassVar[int]
    NEXT_SEQUENCE_FIELD_NUMBER: _ClassVar[int]
    RESUME_POSITION_FIELD_NUMBER: _ClassVar[int]
    STAGED_EVENT_COUNT_FIELD_NUMBER: _ClassVar[int]
    ADMITTED_EVENT_COUNT_FIELD_NUMBER: _ClassVar[int]
    PHASE_FIELD_NUMBER: _ClassVar[int]
    END_GENERATION_FIELD_NUMBER: _ClassVar[int]
    SESSION_TOKEN_FIELD_NUMBER: _ClassVar[int]
    HISTORY_ID_FIELD_NUMBER: _ClassVar[int]
    REPLACED_GROUP_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    SOURCE_MARKER_FIELD_NUMBER: _ClassVar[int]
    store: _common_pb2.Store
    name: str
    begin_generation: int
    next_sequence: int
    resume_position: bytes
    staged_event_count: int
    admitted_event_count: int
    phase: BackfillPhase
    end_generation: int
    session_token: str
    history_id: int
    replaced_group: str
    owner: str
    source_marker: int
    def __init__(self, store: _Optional[_Union[_common_pb2.Store, str]] = ..., name: _Optional[str] = ..., begin_generation: _Optional[int] = ..., next_sequence: _Optional[int] = ..., resume_position: _Optional[bytes] = ..., staged_event_count: _Optional[int] = ..., admitted_event_count: _Optional[int] = ..., phase: _Optional[_Union[BackfillPhase, str]] = ..., end_generation: _Optional[int] = ..., session_token: _Optional[str] = ..., history_id: _Optional[int] = ..., replaced_group: _Optional[str] = ..., owner: _Optional[str] = ..., source_marker: _Optional[int] = ...) -> None: ...
