// Package limits states every limit that a user can reach. docs/limits.md lists the same values.
package limits

import "time"

// Identifiers and schema.
const (
	MaxIDBytes       = 1024 // entity, node and document ids
	MaxNameBytes     = 256  // groups, columns, types, label names, streams and backfills
	MaxFeatureGroups = 1024
	// MaxRowsChangedBeforeBackfill bounds the rows between a backfill's source marker and its beginning. Their digests take 160 MB.
	MaxRowsChangedBeforeBackfill = 4_000_000
	// MaxSnapshots bounds the named snapshots, including those that have failed.
	MaxSnapshots = 64
	// MaxDeclaredNames bounds the edge types of a schema, and its labels.
	MaxDeclaredNames     = 1024
	MaxSchemaBytes       = 2 << 20
	MaxColumnsPerGroup   = 16384
	MaxVectorDimension   = 4096
	MaxVectorComponent   = 1e15 // magnitude; keeps every inner product finite in float32
	MaxLabelBytes        = 1024
	MaxLabelsPerDocument = 1024

	MaxShardCount = 4096 // of a store, which is one for each slot

	MaxNamedVectors = 8 // that are not dropped
	MinRecall       = 0.5

	MaxDocumentPropertyValues = 1024 // properties and their elements, all of which are indexed
	MaxDocumentPropertyBytes  = 1000 // one indexed string
)

// Appends.
const (
	MaxValueBytes            = 2 << 20 // one feature row, node, edge or document
	MaxAppendRequestBytes    = 32 << 20
	MaxEventsPerRequest      = 250_000
	MaxPropertyDepth         = 16 // nesting of lists and objects in node and edge properties
	MaxSourceCheckpointBytes = 64 << 10
	MaxSourceStatusBytes     = 256
	MaxMarkTextBytes         = 512 // each of row, column and cause of an invalid item
)

// MaxSessionTokenParts bounds the tokens that one session_token joins.
const MaxSessionTokenParts = 1024

// Streams that follow a source.
const (
	DefaultMaxSourceLag          = 5 * time.Second
	MinSourceLag                 = time.Second          // the lowest max_source_lag
	MaxSourceLag                 = 365 * 24 * time.Hour // the highest max_source_lag, which never fails a read
	MaxSourcesPerPartition       = 128
	MaxWriteSetBytes             = 8 << 10  // a stream that writes more names counts as writing all data
	MaxWriteSetBytesPerPartition = 32 << 10 // likewise for the streams whose write sets exceed this sum
)

// Connections and the cluster file.
const (
	MaxHTTPBodyBytes        = 64 << 20
	MaxGatewayHTTPBodyBytes = 16 << 20
	HTTPPartBytes           = 256 << 10        // transferred under one deadline; a larger body counts towards the two limits below
	MaxUnsentHTTPBytes      = 256 << 20        // the large responses that one node is writing
	MaxUploadedHTTPBytes    = 256 << 20        // the large request bodies that one node holds
	HTTPWriteTimeout        = 10 * time.Second // for a client to take the next part of its response
	MaxHeaderBytes          = 64 << 10
	MaxAnonymousConnections = 4096     // of one port with TLS, on which no call has had a token or a certificate
	MaxCallsPerConnection   = 8192     // further calls wait in the client
	MaxInputLineBytes       = 64 << 20 // one line of a JSON Lines file
	MaxPartitionCount       = 256
	MaxMemberCount          = 9    // of a Raft group, not counting leaving members
	MaxGatewayCount         = 1024 // added or removed ones that a view records; the oldest removed ones are forgotten
)

// Outbox.
const (
	MaxEncodedAppendBytes          = 48 << 20  // the mutations of one request or chunk, as stored
	MaxNormalizedTextBytes         = 48 << 20  // the texts of one request or chunk, as the keyword index normalizes them
	MaxQueuedAppendBytes           = 256 << 20 // requests that wait for admission on one node
	MaxWaitingBytesPerToken        = 64 << 20  // requests that wait for one token's events_per_second on one node
	MaxStreamsPerPartition         = 8192
	MaxCheckpointBytesPerPartition = 32 << 20 // the source checkpoints of all its streams
	MaxStatusCheckpointBytes       = 8 << 20  // those in the status of one node
	MaxSubscribersPerNode          = 4096
	MaxPipelinedChunks             = 64        // how far a backfill chunk may arrive ahead of its predecessors
	RetainedBackfills              = 64        // ended backfills of each store whose retries get the original result
	RetainedBackfillNames          = 1_000_000 // of ended backfills, which cannot be used again
	RetainedReceipts               = 4096      // per stream; proportionally fewer above 512 streams in a partition
	RetainedErasures               = 4096      // of each partition: Erase calls whose delayed attempts get the original receipt
	RetainedOpenRequests           = 16_384    // of each partition: superseded OpenStream requests whose delayed attempts are refused
	StreamIdleTimeout              = 7 * 24 * time.Hour
	MaxStagedParts                 = 262_144 // of the uncommitted transactions of one partition
	StagingIdleTimeout             = 10 * time.Minute
	BackfillIdleTimeout            = time.Hour
	SourceAnnouncementTimeout      = time.Second // one attempt of OpenStream waits this long for the gateways to learn of a new source
	MinFreeDiskBytes               = 2 << 30     // or a tenth of a smaller disk; appends are refused below it
)

// Reads.
const (
	DefaultK = 20
	MaxK     = 1000
	// MaxQueryTextBytes and MaxQueryTerms bound the text of a keyword search.
	MaxQueryTextBytes = 16 << 10
	MaxQueryTerms     = 256
	// MaxEntities bounds the entities whose features one read returns.
	MaxEntities         = 100
	MaxFetchedDocuments = 1000
	MaxFilters          = 32
	MaxFilterValues     = 65536
	MaxComparisons      = 64 // of one predicate
	MaxPredicateDepth   = 16
	MaxPredicateValues  = 65536 // of all predicates of a request
	MaxWalkHops         = 8
	DefaultPageSize     = 1000
	MaxPageSize         = 10_000
	MaxFilterWalkSteps  = 500_000 // edges, also those to missing nodes, of a walk that a filter takes its values from
	MaxReadRequestBytes = 4 << 20
	MaxReadBatchBytes   = 2 * MaxReadRequestBytes // one message with several requests
	MaxResponseBytes    = 64 << 20
	DefaultReadTimeout  = 5 * time.Second
	MaxReadTimeout      = time.Minute
)

// Gateways.
const (
	MaxFilterBytes         = 8 << 20  // the labels that one read's filters stand for
	MaxPageBytes           = 16 << 20 // a page of a walk ends early at this size
	MaxHiddenEdgesPerPage  = 100_000  // ... or after this many edges to missing nodes
	MaxExecutingReads      = 512      // above it, clients with more than an equal share are queued
	MaxReadsInTransit      = 3584     // execute beside those, if the round trip to the stores is long
	MaxReadWorkBytes       = 1 << 20  // a read whose request, results and computation exceed it is a large read
	MaxExecutingLargeReads = 4
	MaxStalledLargeReads   = 8                      // keep their results while they wait for a failing shard
	MaxRequestedWalkRows   = 8192                   // of large rounds; above it, clients with more than an equal share wait
	MaxWalkRowHoldTime     = 50 * time.Millisecond  // plus the distance; applies only while a graph shard is blocked
	MaxQueuedReadBytes     = 256 << 20              // above it, clients with more than an equal share are refused
	MaxWaitingReadBytes    = 256 << 20              // likewise, for reads that wait for a generation or a failing shard
	MaxUnsentResultBytes   = 32 << 20               // a client's reads do not start while it has more
	MaxGatewayUnsentBytes  = 256 << 20              // of all clients; above it, no large read starts
	MinUnsentResultBytes   = 128 << 10              // ... this replaces MaxUnsentResultBytes
	UnsentResultTimeout    = 500 * time.Millisecond // ... and a client that has taken no result for this long is disconnected
)
