// Package limits states every limit that a user can reach. docs/limits.md lists the same values.
package limits

import "time"

// Identifiers and schema.
const (
	MaxIDBytes           = 1024 // entity, node and document ids
	MaxNameBytes         = 256  // groups, columns, types, label names, streams and backfills
	MaxFeatureGroups     = 1024
	MaxSchemaBytes       = 2 << 20
	MaxColumnsPerGroup   = 16384
	MaxVectorDimension   = 4096
	MaxVectorComponent   = 1e15 // magnitude; keeps every inner product finite in float32
	MaxLabelBytes        = 1024
	MaxLabelsPerDocument = 1024
)

// Appends.
const (
	MaxValueBytes            = 2 << 20 // one feature row, node, edge or document
	MaxAppendRequestBytes    = 32 << 20
	MaxEventsPerRequest      = 250_000
	MaxPropertyDepth         = 16 // nesting of lists and objects in node and edge properties
	MaxSourceCheckpointBytes = 4096
)

// Connections and the cluster file.
const (
	MaxHTTPBodyBytes        = 64 << 20
	MaxGatewayHTTPBodyBytes = 16 << 20
	MaxHeaderBytes          = 64 << 10
	MaxCallsPerConnection   = 8192     // further calls wait in the client
	MaxInputLineBytes       = 64 << 20 // one line of a JSON Lines file
	MaxPartitionCount       = 256
)

// Reads.
const (
	DefaultK            = 20
	MaxK                = 1000
	MaxFilters          = 32
	MaxFilterValues     = 65536
	MaxWalkHops         = 8
	DefaultPageSize     = 1000
	MaxPageSize         = 10_000
	MaxFilterWalkSteps  = 500_000 // steps of a walk that a filter takes its values from
	MaxReadRequestBytes = 4 << 20
	MaxResponseBytes    = 64 << 20
	DefaultReadTimeout  = 5 * time.Second
	MaxReadTimeout      = time.Minute
)
