// Package storewire reads and writes the messages of the store read protocol in place, without allocation.
//
// Decoded slices alias their input. The field numbers are those of store.proto, and the tests compare this package
// with the generated code.
package storewire

// Fields of StoreReadRequest.
const (
	RequestID              = 1
	RequestLookups         = 2
	RequestSearches        = 3
	RequestWalks           = 4
	RequestSearchTimeoutMs = 7
	RequestCanceledIDs     = 8
)

// Fields of StoreReadResponse.
const (
	ResponseID        = 1
	ResponseDurable   = 2
	ResponseLookups   = 3
	ResponseSearches  = 4
	ResponseWalks     = 5
	ResponseStore     = 6
	ResponseHistoryID = 7
	ResponseSchemas   = 8
)

// Fields of Lookup.
const (
	LookupGeneration   = 1
	LookupKey          = 2
	LookupSubkeys      = 3
	LookupScanLimit    = 4
	LookupScanPrefix   = 5
	LookupScanAfter    = 6
	LookupVersionLimit = 7
	LookupByteLimit    = 8
)

// Fields of LookupResult. HostWalkResult also has its error in ResultError.
const (
	ResultRows           = 1
	ResultHasMore        = 2
	ResultError          = 3
	ResultScannedThrough = 4
	ResultRequiredBytes  = 5
)

// Fields of Row.
const (
	RowSubkey     = 1
	RowValue      = 2
	RowGeneration = 3
)

// Fields of SearchQuery and LabelSet.
const (
	SearchGeneration            = 1
	SearchVector                = 2
	SearchK                     = 3
	SearchFilters               = 4
	SearchShards                = 6
	SearchSplitCount            = 20
	SearchValuesAfterGeneration = 7
	SearchPrefersLabels         = 8
	SearchPredicate             = 9
	SearchVectorName            = 10
	SearchExact                 = 11
	SearchText                  = 13
	SearchHitLimit              = 14
	SearchIsDeclinable          = 15

	LabelSetLabels       = 1
	LabelSetName         = 2
	LabelSetWalkProperty = 3
)

// Fields of SearchResult and SearchHit.
const (
	SearchResultHits                 = 1
	SearchResultError                = 2
	SearchResultInvalidDocumentCount = 3
	SearchResultHasAppliedPredicate  = 4
	SearchResultMissingVectorCount   = 5
	SearchResultHasAppliedVectorName = 6
	SearchResultKeywordWeights       = 7
	SearchResultIsDeclined           = 8

	HitID         = 1
	HitScore      = 2
	HitGeneration = 3
	HitValue      = 4
	HitRankScore  = 5
)

// Fields of MutationList and Mutation.
const (
	ListMutations = 1

	MutationKey    = 1
	MutationSubkey = 2
	MutationValue  = 3
	MutationDelete = 4
)

// Fields of Document. StoredDocument has the same number for its text.
const (
	DocumentID         = 1
	DocumentGeneration = 2
	DocumentText       = 5
	DocumentVector     = 6
)

// Fields of HostWalk and HostWalkCollector.
const (
	WalkGeneration = 1
	WalkStartID    = 2
	WalkEdgeTypes  = 3
	WalkPageSize   = 4
	WalkCursor     = 5
	WalkCollectors = 6
	WalkFilters    = 7

	CollectorHop      = 1
	CollectorProperty = 2
)

// Fields of HostWalkResult and HostWalkValues.
const (
	WalkResultPage              = 1
	WalkResultNextCursor        = 2
	WalkResultCollected         = 4
	WalkResultIsFinished        = 5
	WalkResultProgress          = 6
	WalkResultHasAppliedFilters = 8

	CollectedValues = 1
)

// Fields of HostWalkProgress.
const (
	ProgressStepCount     = 1
	ProgressSkippedCount  = 2
	ProgressFilteredCount = 3
	ProgressIsPageClosed  = 4
	ProgressVertices      = 5
)

// Fields of HostWalkVertex.
const (
	VertexHop              = 1
	VertexID               = 2
	VertexFlags            = 3
	VertexEdge             = 4
	VertexEdgeGeneration   = 5
	VertexNode             = 6
	VertexNodeGeneration   = 7
	VertexLastFetchedID    = 8
	VertexLastVisitedID    = 9
	VertexScannedThroughID = 10
	VertexFetchedCount     = 11
	VertexRequiredBytes    = 12
)
