package read

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/arena"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/token"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
	"github.com/bilmora/genpin/row"
)

// Upper estimates of the encoded size of a response's other fields, and of a document's score, tag and length.
const (
	responseOverheadBytes = 512
	hitOverheadBytes      = 12
)

// prefetchedBodyBytes is the part of a body after which the hardware prefetcher keeps up.
const prefetchedBodyBytes = 384

// ResponseFormat converts the response of a read with IsJSON.
var ResponseFormat = wire.NewJSONFormat((&genpinv1.GetContextResponse{}).ProtoReflect().Descriptor(), "genpin.v1.FeatureGroup.values")

// getPayloadSize returns about the size of the response.
func (r *Read) getPayloadSize() int {
	return responseOverheadBytes + r.getKeysSize() + len(r.features) + r.unmergedFeatureBytes +
		r.walker.GetPageSize() + r.documents.bodyBytes + hitOverheadBytes*len(r.documents.hits)
}

// PrefetchResults starts loading what ApplyCachedSchema and AppendResponse read, most of which arrived a round trip ago.
func (r *Read) PrefetchResults() {
	for _, buffer := range [...][]byte{getVectorBytes(r.documentQuery.Vector), r.features, r.walker.Page} {
		arena.Prefetch(buffer[:min(len(buffer), maxPrefetchedBytes)])
	}
}

// IsQuickToEncode reports whether Complete has nothing to do.
func (r *Read) IsQuickToEncode() bool { return !r.needsFeatureRewrite() && r.documents.own == nil }

// IsSlowToComplete reports whether Complete can take milliseconds.
func (r *Read) IsSlowToComplete() bool {
	return r.UnsentBytes > limits.MaxReadWorkBytes || r.documents.own != nil && len(r.documents.own.unranked) > 0
}

// needsFeatureRewrite reports whether the response cannot have the stored rows as they are.
func (r *Read) needsFeatureRewrite() bool {
	return r.Err == nil && len(r.features) > 0 && (!r.featureQuery.Packed || r.hasDroppedValues)
}

// Complete rewrites the features, and adds the best own documents, of a read to which the schema has been applied. It may set
// Err, and returns about the size of the response.
func (r *Read) Complete() (size int) {
	if r.needsFeatureRewrite() {
		r.Err = cmp.Or(r.rewriteFeatures(), r.checkResponseSize())
	}
	if r.Err == nil && r.documents.own != nil {
		r.Err = cmp.Or(r.rankOwnDocuments(), r.checkResponseSize())
	}
	if r.Err != nil {
		r.DiscardResults()
		return responseOverheadBytes
	}
	return r.getPayloadSize()
}

// rewriteFeatures removes the dropped groups and columns and the inactive slots from r.features, and names the values unless the request is packed.
func (r *Read) rewriteFeatures() *apierror.Error {
	rewriter := rewriterPool.Get().(*featureRewriter)
	defer rewriterPool.Put(rewriter)
	rewriter.valuesField = fieldnumber.FeatureGroupValues
	switch {
	case r.featureQuery.Packed:
		rewriter.valuesField = fieldnumber.FeatureGroupPackedRow
		rewriter.appendValues = row.Append
	case r.IsJSON:
		rewriter.appendValues = row.AppendJSON
	default:
		rewriter.appendValues = row.AppendNamed
	}
	if err := rewriter.encodeGroups(r.schema, r.features, len(r.features)+r.featureNameBytes); err != nil {
		return apierror.New(apierror.Internal, "a stored feature row does not match the schema: %v", err)
	}
	r.featureNameBytes = 0
	r.features, rewriter.encoded = rewriter.encoded, wire.Recycle(r.features, maxPooledBufferBytes)
	return nil
}

// featureRewriter holds the buffers of rewriteFeatures.
type featureRewriter struct {
	// appendValues encodes the content of the FeatureGroup field with the number valuesField.
	appendValues func([]byte, []*genpinv1.Column, []row.Cell) []byte
	valuesField  byte
	cells        []row.Cell
	encoded      []byte
}

var rewriterPool = sync.Pool{New: func() any { return &featureRewriter{} }}

// encodeGroups sets w.encoded to the FeatureGroup fields for the stored rows in features. It stops once those exceed
// the limit of a response.
func (w *featureRewriter) encodeGroups(index *schema.Index, features []byte, expectedBytes int) error {
	// The last row may pass the limit by its names.
	destination := slices.Grow(w.encoded[:0], min(expectedBytes+expectedBytes/8, limits.MaxResponseBytes+4*limits.MaxSchemaBytes))
	for groups := (wire.Reader{Rest: features}); len(destination) <= limits.MaxResponseBytes && groups.Next(); {
		stored := decodeStoredGroup(groups.Bytes)
		group, isActive := index.FindSlot(stored.name)
		if group == nil {
			return fmt.Errorf("the schema has no feature group %q", stored.name)
		}
		if group.IsDropped() || !isActive {
			continue
		}
		var err error
		if w.cells, err = row.Decode(w.cells, group.Columns, stored.packedRow); err != nil {
			return err
		}
		group.ClearDroppedCells(w.cells)
		var start, valuesStart int
		destination, start = wire.BeginField(destination, fieldnumber.GetContextResponseFeatures)
		destination = wire.AppendBytes(destination, fieldnumber.FeatureGroupName, group.Name)
		destination = wire.AppendVarint(destination, fieldnumber.FeatureGroupWrittenGeneration, stored.writtenGeneration)
		destination, valuesStart = wire.BeginField(destination, w.valuesField)
		destination = wire.EndField(w.appendValues(destination, group.Columns, w.cells), valuesStart)
		if len(stored.entityID) > 0 {
			destination = wire.AppendBytes(destination, fieldnumber.FeatureGroupEntityID, stored.entityID)
		}
		destination = wire.EndField(destination, start)
	}
	w.encoded = destination
	return nil
}

// AppendResponse appends the fields of the GetContextResponse of a read that has completed without Err.
func (r *Read) AppendResponse(destination []byte) []byte {
	// Bodies are rarely in a CPU cache. This overlaps their misses.
	entries := r.documents.entries
	for i := range entries {
		arena.Prefetch(entries[i].Body[:min(len(entries[i].Body), prefetchedBodyBytes)])
	}
	destination = wire.AppendVarint(destination, fieldnumber.GetContextResponseGeneration, r.Generation)
	if r.Grant.IsStalenessKnown {
		destination = appendDuration(destination, fieldnumber.GetContextResponseStaleness, r.Grant.Staleness)
	}
	destination = r.appendToken(destination, fieldnumber.GetContextResponseSessionToken, token.Session, nil)
	destination = r.appendToken(destination, fieldnumber.GetContextResponseLeaseToken, token.Lease, nil)
	if r.Grant.LeaseDuration > 0 {
		destination = appendDuration(destination, fieldnumber.GetContextResponseLeaseDuration, r.Grant.LeaseDuration)
	}
	if r.Grant.Blocker != nil {
		destination = wire.AppendMessage(destination, fieldnumber.GetContextResponsePublicationBlocker, r.Grant.Blocker)
	}
	destination = r.appendKeys(destination)
	destination = r.appendFeatures(destination)
	if r.hasWalk {
		var pageToken []byte
		if len(r.walker.NextCursor) > 0 {
			pageToken = r.appendToken(nil, fieldnumber.WalkNextPageToken, token.Page, r.walker.NextCursor)
		}
		destination = wire.AppendHeader(destination, fieldnumber.GetContextResponseWalk, r.walker.GetPageSize()+len(pageToken))
		for _, part := range r.pageParts {
			destination = appendPreemptibly(destination, part)
		}
		destination = append(destination, r.walker.Page...)
		destination = append(destination, pageToken...)
	}
	for i := range entries {
		destination = r.appendDocument(destination, &entries[i], r.documents.hits[i].score)
	}
	if r.usesClientCache() {
		destination = wire.AppendVarint(destination, fieldnumber.GetContextResponseCacheHistoryID, r.Grant.HistoryID)
	}
	if r.hasPredicates() || r.hasReverseHops() || r.documentQuery.VectorName != "" || r.documentQuery.Text != "" {
		destination = wire.AppendVarint(destination, fieldnumber.GetContextResponseHasAppliedPredicates, 1)
	}
	destination = wire.AppendVarint(destination, fieldnumber.GetContextResponseMissingVectorCount, r.documents.missingVectorCount)
	return wire.AppendVarint(destination, fieldnumber.GetContextResponseInvalidDocumentCount, r.documents.invalidCount)
}

// appendFeatures appends r.features, and adds what identifies the schema to each group that has a packed row.
func (r *Read) appendFeatures(destination []byte) []byte {
	if !r.featureQuery.Packed {
		return append(destination, r.features...)
	}
	var buffer [3 * (1 + binary.MaxVarintLen64)]byte
	identityFields := wire.AppendVarint(buffer[:0], fieldnumber.FeatureGroupHistoryID, r.Grant.HistoryID)
	identityFields = wire.AppendVarint(identityFields, fieldnumber.FeatureGroupTerm, r.schemaGeneration)
	identityFields = wire.AppendVarint(identityFields, fieldnumber.FeatureGroupSchemaGeneration, r.schemaGeneration)
	for groups := (wire.Reader{Rest: r.features}); groups.Next(); {
		destination = wire.AppendHeader(destination, fieldnumber.GetContextResponseFeatures, len(groups.Bytes)+len(identityFields))
		destination = append(append(destination, groups.Bytes...), identityFields...)
	}
	return destination
}

// appendPreemptibly is append that yields about once for each 512 KiB. A copy cannot be preempted, and into new memory it takes about 1 ms for each
// MiB, so a series of them would hold every goroutine that a garbage collection has stopped.
func appendPreemptibly(destination, data []byte) []byte {
	const yieldIntervalBytes = 512 << 10
	if len(destination)%yieldIntervalBytes+len(data) >= yieldIntervalBytes {
		runtime.Gosched()
	}
	return append(destination, data...)
}

func (r *Read) appendToken(destination []byte, number byte, kind token.Kind, payload []byte) []byte {
	destination, start := wire.BeginField(destination, number)
	content := token.Content{HistoryID: r.Grant.HistoryID, Generation: r.Generation, Payload: payload}
	if kind != token.Session {
		content.LaggingSources = r.Grant.LaggingSources.GetEncoding()
	}
	destination = r.factory.tokens.Append(destination, kind, content)
	return wire.EndField(destination, start)
}

func appendDuration(destination []byte, number byte, duration time.Duration) []byte {
	destination, start := wire.BeginField(destination, number)
	destination = wire.AppendVarint(destination, fieldnumber.DurationSeconds, uint64(duration/time.Second))
	destination = wire.AppendVarint(destination, fieldnumber.DurationNanos, uint64(duration%time.Second))
	return wire.EndField(destination, start)
}
