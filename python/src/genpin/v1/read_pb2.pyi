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

class CacheAction(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    CACHE_ACTION_UNSPECIFIED: _ClassVar[CacheAction]
    CACHE_ACTION_STORE: _ClassVar[CacheAction]
    CACHE_ACTION_LOAD: _ClassVar[CacheAction]
    CACHE_ACTION_RENEW: _ClassVar[CacheAction]

class Operator(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    OPERATOR_UNSPECIFIED: _ClassVar[Operator]
    OPERATOR_EQUAL: _ClassVar[Operator]
    OPERATOR_LESS_THAN: _ClassVar[Operator]
    OPERATOR_AT_MOST: _ClassVar[Operator]
    OPERATOR_GREATER_THAN: _ClassVar[Operator]
    OPERATOR_AT_LEAST: _ClassVar[Operator]
    OPERATOR_EXISTS: _ClassVar[Operator]

class ValueType(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    VALUE_TYPE_UNSPECIFIED: _ClassVar[ValueType]
    VALUE_TYPE_TEXT: _ClassVar[ValueType]
    VALUE_TYPE_NUMBER: _ClassVar[ValueType]
    VALUE_TYPE_TIME: _ClassVar[ValueType]
CACHE_ACTION_UNSPECIFIED: CacheAction
CACHE_ACTION_STORE: CacheAction
CACHE_ACTION_LOAD: CacheAction
CACHE_ACTION_RENEW: CacheAction
OPERATOR_UNSPECIFIED: Operator
OPERATOR_EQUAL: Operator
OPERATOR_LESS_THAN: Operator
OPERATOR_AT_MOST: Operator
OPERATOR_GREATER_THAN: Operator
OPERATOR_AT_LEAST: Operator
OPERATOR_EXISTS: Operator
VALUE_TYPE_UNSPECIFIED: ValueType
VALUE_TYPE_TEXT: ValueType
VALUE_TYPE_NUMBER: ValueType
VALUE_TYPE_TIME: ValueType

class GetContextRequest(_message.Message):
    __slots__ = ("features", "walk", "documents", "session_token", "lease_token", "max_staleness", "document_cache")
    FEATURES_FIELD_NUMBER: _ClassVar[int]
    WALK_FIELD_NUMBER: _ClassVar[int]
    DOCUMENTS_FIELD_NUMBER: _ClassVar[int]
    SESSION_TOKEN_FIELD_NUMBER: _ClassVar[int]
    LEASE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    MAX_STALENESS_FIELD_NUMBER: _ClassVar[int]
    DOCUMENT_CACHE_FIELD_NUMBER: _ClassVar[int]
    features: FeatureQuery
    walk: WalkQuery
    documents: DocumentQuery
    session_token: str
    lease_token: str
    max_staleness: _duration_pb2.Duration
    document_cache: DocumentCache
    def __init__(self, features: _Optional[_Union[FeatureQuery, _Mapping]] = ..., walk: _Optional[_Union[WalkQuery, _Mapping]] = ..., documents: _Optional[_Union[DocumentQuery, _Mapping]] = ..., session_token: _Optional[str] = ..., lease_token: _Optional[str] = ..., max_staleness: _Optional[_Union[datetime.timedelta, _duration_pb2.Duration, _Mapping]] = ..., document_cache: _Optional[_Union[DocumentCache, _Mapping]] = ...) -> None: ...

class DocumentCache(_message.Message):
    __slots__ = ("id", "epoch", "oldest_epoch", "needs_all_bodies", "accepts_renewals")
    ID_FIELD_NUMBER: _ClassVar[int]
    EPOCH_FIELD_NUMBER: _ClassVar[int]
    OLDEST_EPOCH_FIELD_NUMBER: _ClassVar[int]
    NEEDS_ALL_BODIES_FIELD_NUMBER: _ClassVar[int]
    ACCEPTS_RENEWALS_FIELD_NUMBER: _ClassVar[int]
    id: int
    epoch: int
    oldest_epoch: int
    needs_all_bodies: bool
    accepts_renewals: bool
    def __init__(self, id: _Optional[int] = ..., epoch: _Optional[int] = ..., oldest_epoch: _Optional[int] = ..., needs_all_bodies: bool = ..., accepts_renewals: bool = ...) -> None: ...

class FeatureQuery(_message.Message):
    __slots__ = ("entity_id", "groups", "packed", "entities")
    ENTITY_ID_FIELD_NUMBER: _ClassVar[int]
    GROUPS_FIELD_NUMBER: _ClassVar[int]
    PACKED_FIELD_NUMBER: _ClassVar[int]
    ENTITIES_FIELD_NUMBER: _ClassVar[int]
    entity_id: str
    groups: _containers.RepeatedScalarFieldContainer[str]
    packed: bool
    entities: _containers.RepeatedCompositeFieldContainer[EntityReference]
    def __init__(self, entity_id: _Optional[str] = ..., groups: _Optional[_Iterable[str]] = ..., packed: bool = ..., entities: _Optional[_Iterable[_Union[EntityReference, _Mapping]]] = ...) -> None: ...

class EntityReference(_message.Message):
    __slots__ = ("id", "key", "walk_hop")
    ID_FIELD_NUMBER: _ClassVar[int]
    KEY_FIELD_NUMBER: _ClassVar[int]
    WALK_HOP_FIELD_NUMBER: _ClassVar[int]
    id: str
    key: UniqueKey
    walk_hop: int
    def __init__(self, id: _Optional[str] = ..., key: _Optional[_Union[UniqueKey, _Mapping]] = ..., walk_hop: _Optional[int] = ...) -> None: ...

class UniqueKey(_message.Message):
    __slots__ = ("name", "value")
    NAME_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    name: str
    value: str
    def __init__(self, name: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...

class ResolvedKey(_message.Message):
    __slots__ = ("name", "value", "entity_id", "written_generation")
    NAME_FIELD_NUMBER: _ClassVar[int]
    VALUE_FIELD_NUMBER: _ClassVar[int]
    ENTITY_ID_FIELD_NUMBER: _ClassVar[int]
    WRITTEN_GENERATION_FIELD_NUMBER: _ClassVar[int]
    name: str
    value: str
    entity_id: str
    written_generation: int
    def __init__(self, name: _Optional[str] = ..., value: _Optional[str] = ..., entity_id: _Optional[str] = ..., written_generation: _Optional[int] = ...) -> None: ...

class WalkQuery(_message.Message):
    __slots__ = ("start_node_id", "edge_types", "page_size", "page_token", "filters", "start_key", "reverse_hops")
    START_NODE_ID_FIELD_NUMBER: _ClassVar[int]
    EDGE_TYPES_FIELD_NUMBER: _ClassVar[int]
    PAGE_SIZE_FIELD_NUMBER: _ClassVar[int]
    PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    FILTERS_FIELD_NUMBER: _ClassVar[int]
    START_KEY_FIELD_NUMBER: _ClassVar[int]
    REVERSE_HOPS_FIELD_NUMBER: _ClassVar[int]
    start_node_id: str
    edge_types: _containers.RepeatedScalarFieldContainer[str]
    page_size: int
    page_token: str
    filters: _containers.RepeatedCompositeFieldContainer[HopFilter]
    start_key: UniqueKey
    reverse_hops: _containers.RepeatedScalarFieldContainer[int]
    def __init__(self, start_node_id: _Optional[str] = ..., edge_types: _Optional[_Iterable[str]] = ..., page_size: _Optional[int] = ..., page_token: _Optional[str] = ..., filters: _Optional[_Iterable[_Union[HopFilter, _Mapping]]] = ..., start_key: _Optional[_Union[UniqueKey, _Mapping]] = ..., reverse_hops: _Optional[_Iterable[int]] = ...) -> None: ...

class HopFilter(_message.Message):
    __slots__ = ("hop", "edge", "node")
    HOP_FIELD_NUMBER: _ClassVar[int]
    EDGE_FIELD_NUMBER: _ClassVar[int]
    NODE_FIELD_NUMBER: _ClassVar[int]
    hop: int
    edge: Predicate
    node: Predicate
    def __init__(self, hop: _Optional[int] = ..., edge: _Optional[_Union[Predicate, _Mapping]] = ..., node: _Optional[_Union[Predicate, _Mapping]] = ...) -> None: ...

class Predicate(_message.Message):
    __slots__ = ("all_of", "any_of", "none_of", "property", "label", "operator", "type", "values", "from_walk")
    ALL_OF_FIELD_NUMBER: _ClassVar[int]
    ANY_OF_FIELD_NUMBER: _ClassVar[int]
    NONE_OF_FIELD_NUMBER: _ClassVar[int]
    PROPERTY_FIELD_NUMBER: _ClassVar[int]
    LABEL_FIELD_NUMBER: _ClassVar[int]
    OPERATOR_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    FROM_WALK_FIELD_NUMBER: _ClassVar[int]
    all_of: _containers.RepeatedCompositeFieldContainer[Predicate]
    any_of: _containers.RepeatedCompositeFieldContainer[Predicate]
    none_of: _containers.RepeatedCompositeFieldContainer[Predicate]
    property: str
    label: str
    operator: Operator
    type: ValueType
    values: _containers.RepeatedScalarFieldContainer[str]
    from_walk: WalkProperty
    def __init__(self, all_of: _Optional[_Iterable[_Union[Predicate, _Mapping]]] = ..., any_of: _Optional[_Iterable[_Union[Predicate, _Mapping]]] = ..., none_of: _Optional[_Iterable[_Union[Predicate, _Mapping]]] = ..., property: _Optional[str] = ..., label: _Optional[str] = ..., operator: _Optional[_Union[Operator, str]] = ..., type: _Optional[_Union[ValueType, str]] = ..., values: _Optional[_Iterable[str]] = ..., from_walk: _Optional[_Union[WalkProperty, _Mapping]] = ...) -> None: ...

class DocumentQuery(_message.Message):
    __slots__ = ("vector", "k", "filters", "omit_text", "predicate", "vector_name", "ids", "owner_id", "owner", "exact", "text")
    VECTOR_FIELD_NUMBER: _ClassVar[int]
    K_FIELD_NUMBER: _ClassVar[int]
    FILTERS_FIELD_NUMBER: _ClassVar[int]
    OMIT_TEXT_FIELD_NUMBER: _ClassVar[int]
    PREDICATE_FIELD_NUMBER: _ClassVar[int]
    VECTOR_NAME_FIELD_NUMBER: _ClassVar[int]
    IDS_FIELD_NUMBER: _ClassVar[int]
    OWNER_ID_FIELD_NUMBER: _ClassVar[int]
    OWNER_FIELD_NUMBER: _ClassVar[int]
    EXACT_FIELD_NUMBER: _ClassVar[int]
    TEXT_FIELD_NUMBER: _ClassVar[int]
    vector: _containers.RepeatedScalarFieldContainer[float]
    k: int
    filters: _containers.RepeatedCompositeFieldContainer[LabelFilter]
    omit_text: bool
    predicate: Predicate
    vector_name: str
    ids: _containers.RepeatedScalarFieldContainer[str]
    owner_id: str
    owner: EntityReference
    exact: bool
    text: str
    def __init__(self, vector: _Optional[_Iterable[float]] = ..., k: _Optional[int] = ..., filters: _Optional[_Iterable[_Union[LabelFilter, _Mapping]]] = ..., omit_text: bool = ..., predicate: _Optional[_Union[Predicate, _Mapping]] = ..., vector_name: _Optional[str] = ..., ids: _Optional[_Iterable[str]] = ..., owner_id: _Optional[str] = ..., owner: _Optional[_Union[EntityReference, _Mapping]] = ..., exact: bool = ..., text: _Optional[str] = ...) -> None: ...

class LabelFilter(_message.Message):
    __slots__ = ("name", "values", "from_walk")
    NAME_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    FROM_WALK_FIELD_NUMBER: _ClassVar[int]
    name: str
    values: _containers.RepeatedScalarFieldContainer[str]
    from_walk: WalkProperty
    def __init__(self, name: _Optional[str] = ..., values: _Optional[_Iterable[str]] = ..., from_walk: _Optional[_Union[WalkProperty, _Mapping]] = ...) -> None: ...

class WalkProperty(_message.Message):
    __slots__ = ("hop", "property")
    HOP_FIELD_NUMBER: _ClassVar[int]
    PROPERTY_FIELD_NUMBER: _ClassVar[int]
    hop: int
    property: str
    def __init__(self, hop: _Optional[int] = ..., property: _Optional[str] = ...) -> None: ...

class GetContextResponse(_message.Message):
    __slots__ = ("generation", "staleness", "session_token", "lease_token", "lease_duration", "publication_blocker", "features", "walk", "documents", "invalid_document_count", "has_applied_predicates", "keys", "cache_history_id", "missing_vector_count")
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    STALENESS_FIELD_NUMBER: _ClassVar[int]
    SESSION_TOKEN_FIELD_NUMBER: _ClassVar[int]
    LEASE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    LEASE_DURATION_FIELD_NUMBER: _ClassVar[int]
    PUBLICATION_BLOCKER_FIELD_NUMBER: _ClassVar[int]
    FEATURES_FIELD_NUMBER: _ClassVar[int]
    WALK_FIELD_NUMBER: _ClassVar[int]
    DOCUMENTS_FIELD_NUMBER: _ClassVar[int]
    INVALID_DOCUMENT_COUNT_FIELD_NUMBER: _ClassVar[int]
    HAS_APPLIED_PREDICATES_FIELD_NUMBER: _ClassVar[int]
    KEYS_FIELD_NUMBER: _ClassVar[int]
    CACHE_HISTORY_ID_FIELD_NUMBER: _ClassVar[int]
    MISSING_VECTOR_COUNT_FIELD_NUMBER: _ClassVar[int]
    generation: int
    staleness: _duration_pb2.Duration
    session_token: str
    lease_token: str
    lease_duration: _duration_pb2.Duration
    publication_blocker: _common_pb2.PublicationBlocker
    features: _containers.RepeatedCompositeFieldContainer[FeatureGroup]
    walk: Walk
    documents: _containers.RepeatedCompositeFieldContainer[Document]
    invalid_document_count: int
    has_applied_predicates: bool
    keys: _containers.RepeatedCompositeFieldContainer[ResolvedKey]
    cache_history_id: int
    missing_vector_count: int
    def __init__(self, generation: _Optional[int] = ..., staleness: _Optional[_Union[datetime.timedelta, _duration_pb2.Duration, _Mapping]] = ..., session_token: _Optional[str] = ..., lease_token: _Optional[str] = ..., lease_duration: _Optional[_Union[datetime.timedelta, _duration_pb2.Duration, _Mapping]] = ..., publication_blocker: _Optional[_Union[_common_pb2.PublicationBlocker, _Mapping]] = ..., features: _Optional[_Iterable[_Union[FeatureGroup, _Mapping]]] = ..., walk: _Optional[_Union[Walk, _Mapping]] = ..., documents: _Optional[_Iterable[_Union[Document, _Mapping]]] = ..., invalid_document_count: _Optional[int] = ..., has_applied_predicates: bool = ..., keys: _Optional[_Iterable[_Union[ResolvedKey, _Mapping]]] = ..., cache_history_id: _Optional[int] = ..., missing_vector_count: _Optional[int] = ...) -> None: ...

class FeatureGroup(_message.Message):
    __slots__ = ("name", "written_generation", "values", "packed_row", "history_id", "term", "schema_generation", "entity_id")
    NAME_FIELD_NUMBER: _ClassVar[int]
    WRITTEN_GENERATION_FIELD_NUMBER: _ClassVar[int]
    VALUES_FIELD_NUMBER: _ClassVar[int]
    PACKED_ROW_FIELD_NUMBER: _ClassVar[int]
    HISTORY_ID_FIELD_NUMBER: _ClassVar[int]
    TERM_FIELD_NUMBER: _ClassVar[int]
    SCHEMA_GENERATION_FIELD_NUMBER: _ClassVar[int]
    ENTITY_ID_FIELD_NUMBER: _ClassVar[int]
    name: str
    written_generation: int
    values: _struct_pb2.Struct
    packed_row: bytes
    history_id: int
    term: int
    schema_generation: int
    entity_id: str
    def __init__(self, name: _Optional[str] = ..., written_generation: _Optional[int] = ..., values: _Optional[_Union[_struct_pb2.Struct, _Mapping]] = ..., packed_row: _Optional[bytes] = ..., history_id: _Optional[int] = ..., term: _Optional[int] = ..., schema_generation: _Optional[int] = ..., entity_id: _Optional[str] = ...) -> None: ...

class Walk(_message.Message):
    __slots__ = ("start", "steps", "next_page_token")
    START_FIELD_NUMBER: _ClassVar[int]
    STEPS_FIELD_NUMBER: _ClassVar[int]
    NEXT_PAGE_TOKEN_FIELD_NUMBER: _ClassVar[int]
    start: Node
    steps: _containers.RepeatedCompositeFieldContainer[WalkStep]
    next_page_token: str
    def __init__(self, start: _Optional[_Union[Node, _Mapping]] = ..., steps: _Optional[_Iterable[_Union[WalkStep, _Mapping]]] = ..., next_page_token: _Optional[str] = ...) -> None: ...

class WalkStep(_message.Message):
    __slots__ = ("hop", "source_id", "edge_properties", "edge_written_generation", "target")
    HOP_FIELD_NUMBER: _ClassVar[int]
    SOURCE_ID_FIELD_NUMBER: _ClassVar[int]
    EDGE_PROPERTIES_FIELD_NUMBER: _ClassVar[int]
    EDGE_WRITTEN_GENERATION_FIELD_NUMBER: _ClassVar[int]
    TARGET_FIELD_NUMBER: _ClassVar[int]
    hop: int
    source_id: str
    edge_properties: _struct_pb2.Struct
    edge_written_generation: int
    target: Node
    def __init__(self, hop: _Optional[int] = ..., source_id: _Optional[str] = ..., edge_properties: _Optional[_Union[_struct_pb2.Struct, _Mapping]] = ..., edge_written_generation: _Optional[int] = ..., target: _Optional[_Union[Node, _Mapping]] = ...) -> None: ...

class Node(_message.Message):
    __slots__ = ("id", "written_generation", "type", "properties")
    ID_FIELD_NUMBER: _ClassVar[int]
    WRITTEN_GENERATION_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    PROPERTIES_FIELD_NUMBER: _ClassVar[int]
    id: str
    written_generation: int
    type: str
    properties: _struct_pb2.Struct
    def __init__(self, id: _Optional[str] = ..., written_generation: _Optional[int] = ..., type: _Optional[str] = ..., properties: _Optional[_Union[_struct_pb2.Struct, _Mapping]] = ...) -> None: ...

class Document(_message.Message):
    __slots__ = ("id", "written_generation", "score", "labels", "text", "properties", "owner_id", "cache_action")
    ID_FIELD_NUMBER: _ClassVar[int]
    WRITTEN_GENERATION_FIELD_NUMBER: _ClassVar[int]
    SCORE_FIELD_NUMBER: _ClassVar[int]
    LABELS_FIELD_NUMBER: _ClassVar[int]
    TEXT_FIELD_NUMBER: _ClassVar[int]
    PROPERTIES_FIELD_NUMBER: _ClassVar[int]
    OWNER_ID_FIELD_NUMBER: _ClassVar[int]
    CACHE_ACTION_FIELD_NUMBER: _ClassVar[int]
    id: str
    written_generation: int
    score: float
    labels: _containers.RepeatedScalarFieldContainer[str]
    text: str
    properties: _struct_pb2.Struct
    owner_id: str
    cache_action: CacheAction
    def __init__(self, id: _Optional[str] = ..., written_generation: _Optional[int] = ..., score: _Optional[float] = ..., labels: _Optional[_Iterable[str]] = ..., text: _Optional[str] = ..., properties: _Optional[_Union[_struct_pb2.Struct, _Mapping]] = ..., owner_id: _Optional[str] = ..., cache_action: _Optional[_Union[CacheAction, str]] = ...) -> None: ...

class ContextRequestBatch(_message.Message):
    __slots__ = ("requests",)
    REQUESTS_FIELD_NUMBER: _ClassVar[int]
    requests: _containers.RepeatedCompositeFieldContainer[ContextRequest]
    def __init__(self, requests: _Optional[_Iterable[_Union[ContextRequest, _Mapping]]] = ...) -> None: ...

class ContextRequest(_message.Message):
    __slots__ = ("id", "timeout_ms", "request", "traceparent", "send_time_us")
    ID_FIELD_NUMBER: _ClassVar[int]
    TIMEOUT_MS_FIELD_NUMBER: _ClassVar[int]
    REQUEST_FIELD_NUMBER: _ClassVar[int]
    TRACEPARENT_FIELD_NUMBER: _ClassVar[int]
    SEND_TIME_US_FIELD_NUMBER: _ClassVar[int]
    id: int
    timeout_ms: int
    request: GetContextRequest
    traceparent: str
    send_time_us: int
    def __init__(self, id: _Optional[int] = ..., timeout_ms: _Optional[int] = ..., request: _Optional[_Union[GetContextRequest, _Mapping]] = ..., traceparent: _Optional[str] = ..., send_time_us: _Optional[int] = ...) -> None: ...

class ContextResultBatch(_message.Message):
    __slots__ = ("results", "is_overloaded", "reads_other_sites")
    RESULTS_FIELD_NUMBER: _ClassVar[int]
    IS_OVERLOADED_FIELD_NUMBER: _ClassVar[int]
    READS_OTHER_SITES_FIELD_NUMBER: _ClassVar[int]
    results: _containers.RepeatedCompositeFieldContainer[ContextResult]
    is_overloaded: bool
    reads_other_sites: bool
    def __init__(self, results: _Optional[_Iterable[_Union[ContextResult, _Mapping]]] = ..., is_overloaded: bool = ..., reads_other_sites: bool = ...) -> None: ...

class ContextResult(_message.Message):
    __slots__ = ("id", "response", "error")
    ID_FIELD_NUMBER: _ClassVar[int]
    RESPONSE_FIELD_NUMBER: _ClassVar[int]
    ERROR_FIELD_NUMBER: _ClassVar[int]
    id: int
    response: GetContextResponse
    error: _common_pb2.Error
    def __init__(self, id: _Optional[int] = ..., response: _Optional[_Union[GetContextResponse, _Mapping]] = ..., error: _Optional[_Union[_common_pb2.Error, _Mapping]] = ...) -> None: ...

class WatchGenerationsRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class WatchGenerationsResponse(_message.Message):
    __slots__ = ("generation",)
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    generation: int
    def __init__(self, generation: _Optional[int] = ...) -> None: ...

class GetEndpointsRequest(_message.Message):
    __slots__ = ()
    def __init__(self) -> None: ...

class Endpoints(_message.Message):
    __slots__ = ("cluster_id", "gateway_addresses", "outbox_addresses", "site")
    CLUSTER_ID_FIELD_NUMBER: _ClassVar[int]
    GATEWAY_ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    OUTBOX_ADDRESSES_FIELD_NUMBER: _ClassVar[int]
    SITE_FIELD_NUMBER: _ClassVar[int]
    cluster_id: str
    gateway_addresses: _containers.RepeatedScalarFieldContainer[str]
    outbox_addresses: _containers.RepeatedScalarFieldContainer[str]
    site: str
    def __init__(self, cluster_id: _Optional[str] = ..., gateway_addresses: _Optional[_Iterable[str]] = ..., outbox_addresses: _Optional[_Iterable[str]] = ..., site: _Optional[str] = ...) -> None: ...
