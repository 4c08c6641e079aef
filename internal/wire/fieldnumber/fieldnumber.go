// Package fieldnumber has the protobuf field numbers that handwritten encoders and decoders use, apart from those
// that storewire has for the store read protocol.
package fieldnumber

// Each name is that of a message followed by that of its field, and the test compares it with the descriptor.
// FieldsEntry is the map entry of google.protobuf.Struct.
const (
	AppendRequestPart                      = 9
	AppendRequestTransactions              = 4
	BackfillChunkEvents                    = 4
	CommitBatchShard                       = 6
	ConfirmRequestID                       = 1
	ConfirmRequestNeedsHead                = 2
	ConfirmRequestConfirmedID              = 3
	ContextRequestBatchRequests            = 1
	ContextRequestID                       = 1
	ContextRequestRequest                  = 3
	ContextRequestTimeoutMs                = 2
	ContextRequestTraceparent              = 4
	ContextResultBatchResults              = 1
	ContextResultError                     = 3
	ContextResultID                        = 1
	ContextResultResponse                  = 2
	DocumentQueryVector                    = 1
	DocumentScore                          = 3
	DurationNanos                          = 2
	DurationSeconds                        = 1
	EventPutDocument                       = 7
	EventPutEdge                           = 5
	EventPutFeatures                       = 1
	EventPutNode                           = 3
	FeatureGroupHistoryID                  = 5
	FeatureGroupName                       = 1
	FeatureGroupPackedRow                  = 4
	FeatureGroupSchemaGeneration           = 7
	FeatureGroupTerm                       = 6
	FeatureGroupValues                     = 3
	FeatureGroupWrittenGeneration          = 2
	FieldsEntryKey                         = 1
	FieldsEntryValue                       = 2
	GetContextRequestDocuments             = 3
	GetContextRequestFeatures              = 1
	GetContextRequestLeaseToken            = 5
	GetContextRequestMaxStaleness          = 6
	GetContextRequestSessionToken          = 4
	GetContextRequestWalk                  = 2
	GetContextResponseDocuments            = 9
	GetContextResponseFeatures             = 7
	GetContextResponseGeneration           = 1
	GetContextResponseInvalidDocumentCount = 10
	GetContextResponseLeaseDuration        = 5
	GetContextResponseLeaseToken           = 4
	GetContextResponsePublicationBlocker   = 6
	GetContextResponseSessionToken         = 3
	GetContextResponseStaleness            = 2
	GetContextResponseWalk                 = 8
	ListValueValues                        = 1
	NodeID                                 = 1
	NodeProperties                         = 4
	NodeType                               = 3
	NodeWrittenGeneration                  = 2
	PutDocumentLabels                      = 3
	PutEdgeProperties                      = 4
	PutFeaturesValues                      = 3
	PutNodeProperties                      = 3
	StoredDocumentLabels                   = 4
	StoredDocumentVector                   = 6
	StructFields                           = 1
	TransactionEvents                      = 1
	TransactionPartEvents                  = 2
	ValueBoolValue                         = 4
	ValueListValue                         = 6
	ValueNullValue                         = 1
	ValueNumberValue                       = 2
	ValueStringValue                       = 3
	ValueStructValue                       = 5
	WalkNextPageToken                      = 3
	WalkStart                              = 1
	WalkStepEdgeProperties                 = 3
	WalkStepEdgeWrittenGeneration          = 4
	WalkStepHop                            = 1
	WalkStepSourceID                       = 2
	WalkStepTarget                         = 5
	WalkSteps                              = 2
)
