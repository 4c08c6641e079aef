import datetime

from google.protobuf import duration_pb2 as _duration_pb2
from google.protobuf.internal import containers as _containers
from google.protobuf.internal import enum_type_wrapper as _enum_type_wrapper
from google.protobuf import descriptor as _descriptor
from google.protobuf import message as _message
from collections.abc import Iterable as _Iterable, Mapping as _Mapping
from typing import ClassVar as _ClassVar, Optional as _Optional, Union as _Union

DESCRIPTOR: _descriptor.FileDescriptor

class Store(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    STORE_UNSPECIFIED: _ClassVar[Store]
    STORE_FEATURE: _ClassVar[Store]
    STORE_GRAPH: _ClassVar[Store]
    STORE_DOCUMENT: _ClassVar[Store]

class ColumnType(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    COLUMN_TYPE_UNSPECIFIED: _ClassVar[ColumnType]
    COLUMN_TYPE_FLOAT32: _ClassVar[ColumnType]
    COLUMN_TYPE_FLOAT64: _ClassVar[ColumnType]
    COLUMN_TYPE_INT64: _ClassVar[ColumnType]
    COLUMN_TYPE_BOOL: _ClassVar[ColumnType]
    COLUMN_TYPE_STRING: _ClassVar[ColumnType]

class Metric(int, metaclass=_enum_type_wrapper.EnumTypeWrapper):
    __slots__ = ()
    METRIC_UNSPECIFIED: _ClassVar[Metric]
    METRIC_COSINE: _ClassVar[Metric]
    METRIC_INNER_PRODUCT: _ClassVar[Metric]
STORE_UNSPECIFIED: Store
STORE_FEATURE: Store
STORE_GRAPH: Store
STORE_DOCUMENT: Store
COLUMN_TYPE_UNSPECIFIED: ColumnType
COLUMN_TYPE_FLOAT32: ColumnType
COLUMN_TYPE_FLOAT64: ColumnType
COLUMN_TYPE_INT64: ColumnType
COLUMN_TYPE_BOOL: ColumnType
COLUMN_TYPE_STRING: ColumnType
METRIC_UNSPECIFIED: Metric
METRIC_COSINE: Metric
METRIC_INNER_PRODUCT: Metric

class Error(_message.Message):
    __slots__ = ("code", "reason", "message", "metadata")
    class MetadataEntry(_message.Message):
        __slots__ = ("key", "value")
        KEY_FIELD_NUMBER: _ClassVar[int]
        VALUE_FIELD_NUMBER: _ClassVar[int]
        key: str
        value: str
        def __init__(self, key: _Optional[str] = ..., value: _Optional[str] = ...) -> None: ...
    CODE_FIELD_NUMBER: _ClassVar[int]
    REASON_FIELD_NUMBER: _ClassVar[int]
    MESSAGE_FIELD_NUMBER: _ClassVar[int]
    METADATA_FIELD_NUMBER: _ClassVar[int]
    code: int
    reason: str
    message: str
    metadata: _containers.ScalarMap[str, str]
    def __init__(self, code: _Optional[int] = ..., reason: _Optional[str] = ..., message: _Optional[str] = ..., metadata: _Optional[_Mapping[str, str]] = ...) -> None: ...

class Schema(_message.Message):
    __slots__ = ("version", "feature_groups", "documents", "filter_restrictions", "head_generation", "change_generations", "edge_types", "labels", "unique_keys", "vectors", "keywords", "reversible_edge_types", "base_generation")
    VERSION_FIELD_NUMBER: _ClassVar[int]
    FEATURE_GROUPS_FIELD_NUMBER: _ClassVar[int]
    DOCUMENTS_FIELD_NUMBER: _ClassVar[int]
    FILTER_RESTRICTIONS_FIELD_NUMBER: _ClassVar[int]
    HEAD_GENERATION_FIELD_NUMBER: _ClassVar[int]
    CHANGE_GENERATIONS_FIELD_NUMBER: _ClassVar[int]
    EDGE_TYPES_FIELD_NUMBER: _ClassVar[int]
    LABELS_FIELD_NUMBER: _ClassVar[int]
    UNIQUE_KEYS_FIELD_NUMBER: _ClassVar[int]
    VECTORS_FIELD_NUMBER: _ClassVar[int]
    KEYWORDS_FIELD_NUMBER: _ClassVar[int]
    REVERSIBLE_EDGE_TYPES_FIELD_NUMBER: _ClassVar[int]
    BASE_GENERATION_FIELD_NUMBER: _ClassVar[int]
    version: int
    feature_groups: _containers.RepeatedCompositeFieldContainer[FeatureGroupSchema]
    documents: DocumentSchema
    filter_restrictions: _containers.RepeatedCompositeFieldContainer[FilterRestriction]
    head_generation: int
    change_generations: _containers.RepeatedScalarFieldContainer[int]
    edge_types: _containers.RepeatedCompositeFieldContainer[EdgeTypeSchema]
    labels: _containers.RepeatedCompositeFieldContainer[LabelSchema]
    unique_keys: _containers.RepeatedCompositeFieldContainer[UniqueKeySchema]
    vectors: _containers.RepeatedCompositeFieldContainer[VectorSchema]
    keywords: KeywordSchema
    reversible_edge_types: _containers.RepeatedCompositeFieldContainer[ReversibleEdgeType]
    base_generation: int
    def __init__(self, version: _Optional[int] = ..., feature_groups: _Optional[_Iterable[_Union[FeatureGroupSchema, _Mapping]]] = ..., documents: _Optional[_Union[DocumentSchema, _Mapping]] = ..., filter_restrictions: _Optional[_Iterable[_Union[FilterRestriction, _Mapping]]] = ..., head_generation: _Optional[int] = ..., change_generations: _Optional[_Iterable[int]] = ..., edge_types: _Optional[_Iterable[_Union[EdgeTypeSchema, _Mapping]]] = ..., labels: _Optional[_Iterable[_Union[LabelSchema, _Mapping]]] = ..., unique_keys: _Optional[_Iterable[_Union[UniqueKeySchema, _Mapping]]] = ..., vectors: _Optional[_Iterable[_Union[VectorSchema, _Mapping]]] = ..., keywords: _Optional[_Union[KeywordSchema, _Mapping]] = ..., reversible_edge_types: _Optional[_Iterable[_Union[ReversibleEdgeType, _Mapping]]] = ..., base_generation: _Optional[int] = ...) -> None: ...

class KeywordSchema(_message.Message):
    __slots__ = ("first_generation",)
    FIRST_GENERATION_FIELD_NUMBER: _ClassVar[int]
    first_generation: int
    def __init__(self, first_generation: _Optional[int] = ...) -> None: ...

class ReversibleEdgeType(_message.Message):
    __slots__ = ("name", "first_generation", "complete_generation")
    NAME_FIELD_NUMBER: _ClassVar[int]
    FIRST_GENERATION_FIELD_NUMBER: _ClassVar[int]
    COMPLETE_GENERATION_FIELD_NUMBER: _ClassVar[int]
    name: str
    first_generation: int
    complete_generation: int
    def __init__(self, name: _Optional[str] = ..., first_generation: _Optional[int] = ..., complete_generation: _Optional[int] = ...) -> None: ...

class UniqueKeySchema(_message.Message):
    __slots__ = ("name", "first_generation")
    NAME_FIELD_NUMBER: _ClassVar[int]
    FIRST_GENERATION_FIELD_NUMBER: _ClassVar[int]
    name: str
    first_generation: int
    def __init__(self, name: _Optional[str] = ..., first_generation: _Optional[int] = ...) -> None: ...

class EdgeTypeSchema(_message.Message):
    __slots__ = ("name", "first_generation")
    NAME_FIELD_NUMBER: _ClassVar[int]
    FIRST_GENERATION_FIELD_NUMBER: _ClassVar[int]
    name: str
    first_generation: int
    def __init__(self, name: _Optional[str] = ..., first_generation: _Optional[int] = ...) -> None: ...

class LabelSchema(_message.Message):
    __slots__ = ("name", "first_generation")
    NAME_FIELD_NUMBER: _ClassVar[int]
    FIRST_GENERATION_FIELD_NUMBER: _ClassVar[int]
    name: str
    first_generation: int
    def __init__(self, name: _Optional[str] = ..., first_generation: _Optional[int] = ...) -> None: ...

class FilterRestriction(_message.Message):
    __slots__ = ("stream", "labels", "properties", "cause", "first_generation", "end_generation")
    STREAM_FIELD_NUMBER: _ClassVar[int]
    LABELS_FIELD_NUMBER: _ClassVar[int]
    PROPERTIES_FIELD_NUMBER: _ClassVar[int]
    CAUSE_FIELD_NUMBER: _ClassVar[int]
    FIRST_GENERATION_FIELD_NUMBER: _ClassVar[int]
    END_GENERATION_FIELD_NUMBER: _ClassVar[int]
    stream: str
    labels: _containers.RepeatedScalarFieldContainer[str]
    properties: _containers.RepeatedScalarFieldContainer[str]
    cause: str
    first_generation: int
    end_generation: int
    def __init__(self, stream: _Optional[str] = ..., labels: _Optional[_Iterable[str]] = ..., properties: _Optional[_Iterable[str]] = ..., cause: _Optional[str] = ..., first_generation: _Optional[int] = ..., end_generation: _Optional[int] = ...) -> None: ...

class FeatureGroupSchema(_message.Message):
    __slots__ = ("name", "columns", "first_generation", "end_generation", "replacements")
    NAME_FIELD_NUMBER: _ClassVar[int]
    COLUMNS_FIELD_NUMBER: _ClassVar[int]
    FIRST_GENERATION_FIELD_NUMBER: _ClassVar[int]
    END_GENERATION_FIELD_NUMBER: _ClassVar[int]
    REPLACEMENTS_FIELD_NUMBER: _ClassVar[int]
    name: str
    columns: _containers.RepeatedCompositeFieldContainer[Column]
    first_generation: int
    end_generation: int
    replacements: _containers.RepeatedCompositeFieldContainer[GroupReplacement]
    def __init__(self, name: _Optional[str] = ..., columns: _Optional[_Iterable[_Union[Column, _Mapping]]] = ..., first_generation: _Optional[int] = ..., end_generation: _Optional[int] = ..., replacements: _Optional[_Iterable[_Union[GroupReplacement, _Mapping]]] = ...) -> None: ...

class GroupReplacement(_message.Message):
    __slots__ = ("first_generation", "switch_generation", "sweep_generation")
    FIRST_GENERATION_FIELD_NUMBER: _ClassVar[int]
    SWITCH_GENERATION_FIELD_NUMBER: _ClassVar[int]
    SWEEP_GENERATION_FIELD_NUMBER: _ClassVar[int]
    first_generation: int
    switch_generation: int
    sweep_generation: int
    def __init__(self, first_generation: _Optional[int] = ..., switch_generation: _Optional[int] = ..., sweep_generation: _Optional[int] = ...) -> None: ...

class Column(_message.Message):
    __slots__ = ("name", "type", "first_generation", "end_generation")
    NAME_FIELD_NUMBER: _ClassVar[int]
    TYPE_FIELD_NUMBER: _ClassVar[int]
    FIRST_GENERATION_FIELD_NUMBER: _ClassVar[int]
    END_GENERATION_FIELD_NUMBER: _ClassVar[int]
    name: str
    type: ColumnType
    first_generation: int
    end_generation: int
    def __init__(self, name: _Optional[str] = ..., type: _Optional[_Union[ColumnType, str]] = ..., first_generation: _Optional[int] = ..., end_generation: _Optional[int] = ...) -> None: ...

class DocumentSchema(_message.Message):
    __slots__ = ("dimension", "metric", "first_generation", "end_generation", "recall", "recall_changes")
    DIMENSION_FIELD_NUMBER: _ClassVar[int]
    METRIC_FIELD_NUMBER: _ClassVar[int]
    FIRST_GENERATION_FIELD_NUMBER: _ClassVar[int]
    END_GENERATION_FIELD_NUMBER: _ClassVar[int]
    RECALL_FIELD_NUMBER: _ClassVar[int]
    RECALL_CHANGES_FIELD_NUMBER: _ClassVar[int]
    dimension: int
    metric: Metric
    first_generation: int
    end_generation: int
    recall: float
    recall_changes: _containers.RepeatedCompositeFieldContainer[RecallChange]
    def __init__(self, dimension: _Optional[int] = ..., metric: _Optional[_Union[Metric, str]] = ..., first_generation: _Optional[int] = ..., end_generation: _Optional[int] = ..., recall: _Optional[float] = ..., recall_changes: _Optional[_Iterable[_Union[RecallChange, _Mapping]]] = ...) -> None: ...

class VectorSchema(_message.Message):
    __slots__ = ("name", "dimension", "metric", "first_generation", "end_generation", "recall", "recall_changes")
    NAME_FIELD_NUMBER: _ClassVar[int]
    DIMENSION_FIELD_NUMBER: _ClassVar[int]
    METRIC_FIELD_NUMBER: _ClassVar[int]
    FIRST_GENERATION_FIELD_NUMBER: _ClassVar[int]
    END_GENERATION_FIELD_NUMBER: _ClassVar[int]
    RECALL_FIELD_NUMBER: _ClassVar[int]
    RECALL_CHANGES_FIELD_NUMBER: _ClassVar[int]
    name: str
    dimension: int
    metric: Metric
    first_generation: int
    end_generation: int
    recall: float
    recall_changes: _containers.RepeatedCompositeFieldContainer[RecallChange]
    def __init__(self, name: _Optional[str] = ..., dimension: _Optional[int] = ..., metric: _Optional[_Union[Metric, str]] = ..., first_generation: _Optional[int] = ..., end_generation: _Optional[int] = ..., recall: _Optional[float] = ..., recall_changes: _Optional[_Iterable[_Union[RecallChange, _Mapping]]] = ...) -> None: ...

class RecallChange(_message.Message):
    __slots__ = ("recall", "first_generation")
    RECALL_FIELD_NUMBER: _ClassVar[int]
    FIRST_GENERATION_FIELD_NUMBER: _ClassVar[int]
    recall: float
    first_generation: int
    def __init__(self, recall: _Optional[float] = ..., first_generation: _Optional[int] = ...) -> None: ...

class DropFromSchemaRequest(_message.Message):
    __slots__ = ("feature_groups", "columns", "vectors", "default_vector")
    FEATURE_GROUPS_FIELD_NUMBER: _ClassVar[int]
    COLUMNS_FIELD_NUMBER: _ClassVar[int]
    VECTORS_FIELD_NUMBER: _ClassVar[int]
    DEFAULT_VECTOR_FIELD_NUMBER: _ClassVar[int]
    feature_groups: _containers.RepeatedScalarFieldContainer[str]
    columns: _containers.RepeatedCompositeFieldContainer[ColumnReference]
    vectors: _containers.RepeatedScalarFieldContainer[str]
    default_vector: bool
    def __init__(self, feature_groups: _Optional[_Iterable[str]] = ..., columns: _Optional[_Iterable[_Union[ColumnReference, _Mapping]]] = ..., vectors: _Optional[_Iterable[str]] = ..., default_vector: bool = ...) -> None: ...

class ColumnReference(_message.Message):
    __slots__ = ("group", "name")
    GROUP_FIELD_NUMBER: _ClassVar[int]
    NAME_FIELD_NUMBER: _ClassVar[int]
    group: str
    name: str
    def __init__(self, group: _Optional[str] = ..., name: _Optional[str] = ...) -> None: ...

class GetSchemaRequest(_message.Message):
    __slots__ = ("generation", "history_id")
    GENERATION_FIELD_NUMBER: _ClassVar[int]
    HISTORY_ID_FIELD_NUMBER: _ClassVar[int]
    generation: int
    history_id: int
    def __init__(self, generation: _Optional[int] = ..., history_id: _Optional[int] = ...) -> None: ...

class PublicationBlocker(_message.Message):
    __slots__ = ("store", "shard", "durable_generation", "cause", "stream")
    STORE_FIELD_NUMBER: _ClassVar[int]
    SHARD_FIELD_NUMBER: _ClassVar[int]
    DURABLE_GENERATION_FIELD_NUMBER: _ClassVar[int]
    CAUSE_FIELD_NUMBER: _ClassVar[int]
    STREAM_FIELD_NUMBER: _ClassVar[int]
    store: Store
    shard: int
    durable_generation: int
    cause: str
    stream: str
    def __init__(self, store: _Optional[_Union[Store, str]] = ..., shard: _Optional[int] = ..., durable_generation: _Optional[int] = ..., cause: _Optional[str] = ..., stream: _Optional[str] = ...) -> None: ...

class WriteSet(_message.Message):
    __slots__ = ("feature_groups", "edge_types", "nodes", "documents", "unique_keys")
    FEATURE_GROUPS_FIELD_NUMBER: _ClassVar[int]
    EDGE_TYPES_FIELD_NUMBER: _ClassVar[int]
    NODES_FIELD_NUMBER: _ClassVar[int]
    DOCUMENTS_FIELD_NUMBER: _ClassVar[int]
    UNIQUE_KEYS_FIELD_NUMBER: _ClassVar[int]
    feature_groups: _containers.RepeatedScalarFieldContainer[str]
    edge_types: _containers.RepeatedScalarFieldContainer[str]
    nodes: bool
    documents: bool
    unique_keys: _containers.RepeatedScalarFieldContainer[str]
    def __init__(self, feature_groups: _Optional[_Iterable[str]] = ..., edge_types: _Optional[_Iterable[str]] = ..., nodes: bool = ..., documents: bool = ..., unique_keys: _Optional[_Iterable[str]] = ...) -> None: ...

class FormerWriteSet(_message.Message):
    __slots__ = ("write_set", "end_generation", "has_deleted_bound")
    WRITE_SET_FIELD_NUMBER: _ClassVar[int]
    END_GENERATION_FIELD_NUMBER: _ClassVar[int]
    HAS_DELETED_BOUND_FIELD_NUMBER: _ClassVar[int]
    write_set: WriteSet
    end_generation: int
    has_deleted_bound: bool
    def __init__(self, write_set: _Optional[_Union[WriteSet, _Mapping]] = ..., end_generation: _Optional[int] = ..., has_deleted_bound: bool = ...) -> None: ...

class SourceState(_message.Message):
    __slots__ = ("stream", "status", "max_source_lag", "write_set", "lag", "is_lagging", "marker_epoch", "merged_count", "former")
    STREAM_FIELD_NUMBER: _ClassVar[int]
    STATUS_FIELD_NUMBER: _ClassVar[int]
    MAX_SOURCE_LAG_FIELD_NUMBER: _ClassVar[int]
    WRITE_SET_FIELD_NUMBER: _ClassVar[int]
    LAG_FIELD_NUMBER: _ClassVar[int]
    IS_LAGGING_FIELD_NUMBER: _ClassVar[int]
    MARKER_EPOCH_FIELD_NUMBER: _ClassVar[int]
    MERGED_COUNT_FIELD_NUMBER: _ClassVar[int]
    FORMER_FIELD_NUMBER: _ClassVar[int]
    stream: str
    status: str
    max_source_lag: _duration_pb2.Duration
    write_set: WriteSet
    lag: _duration_pb2.Duration
    is_lagging: bool
    marker_epoch: int
    merged_count: int
    former: FormerWriteSet
    def __init__(self, stream: _Optional[str] = ..., status: _Optional[str] = ..., max_source_lag: _Optional[_Union[datetime.timedelta, _duration_pb2.Duration, _Mapping]] = ..., write_set: _Optional[_Union[WriteSet, _Mapping]] = ..., lag: _Optional[_Union[datetime.timedelta, _duration_pb2.Duration, _Mapping]] = ..., is_lagging: bool = ..., marker_epoch: _Optional[int] = ..., merged_count: _Optional[int] = ..., former: _Optional[_Union[FormerWriteSet, _Mapping]] = ...) -> None: ...

class SourceList(_message.Message):
    __slots__ = ("sources",)
    SOURCES_FIELD_NUMBER: _ClassVar[int]
    sources: _containers.RepeatedCompositeFieldContainer[SourceState]
    def __init__(self, sources: _Optional[_Iterable[_Union[SourceState, _Mapping]]] = ...) -> None: ...
