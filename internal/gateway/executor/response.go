package executor

import (
	"cmp"
	"context"
	"errors"
	"math"
	"time"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/arena"
	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/token"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/row"
)

// Upper estimates of the encoded size of a response's other fields, and of a document's score, tag and length.
const (
	responseOverheadBytes = 512
	hitOverheadBytes      = 12
)

// prefetchedBodyBytes is the part of a body after which the hardware prefetcher keeps up.
const prefetchedBodyBytes = 384

// namedSizeFactor is the growth of a float32 column with a name of about 16 bytes.
const namedSizeFactor = 8

// getPayloadSize returns about the size of the response.
func (r *Read) getPayloadSize() int {
	return responseOverheadBytes + len(r.features) + len(r.walker.Page) + r.documentBytes + hitOverheadBytes*len(r.hits)
}

// Complete does the part of a delivered read that needs the schema of its generation, and may set Err. It blocks
// only if the cached schema proves outdated. It returns about the size of the response.
func (r *Read) Complete(ctx context.Context) (size int) {
	// A store that refuses the query cannot name the request's field, so the schema's error is preferred.
	if r.isSchemaUnchecked && (r.Err == nil || r.Err.Reason == apierror.InvalidArgument && r.Generation != 0) {
		r.Err = cmp.Or(r.checkSchema(ctx), r.Err)
	}
	if r.Err == nil && !r.featureQuery.Packed && len(r.features) > 0 {
		r.Err = cmp.Or(r.nameFeatures(ctx), checkResponseSize(r.getPayloadSize()))
	}
	r.executor.metrics.observeRead(r)
	if r.Err != nil {
		return responseOverheadBytes
	}
	return r.getPayloadSize()
}

// checkSchema checks the request against the schema of its generation. What any schema accepts, later ones do too.
func (r *Read) checkSchema(ctx context.Context) *apierror.Error {
	schemas := r.executor.options.Schemas
	if index := schemas.GetCached(); r.checkGroups(index) == nil && r.checkVector(index) == nil {
		return nil
	}
	index, err := r.fetchSchema(ctx)
	if err != nil {
		return err
	}
	return cmp.Or(r.checkGroups(index), r.checkVector(index))
}

// fetchSchema returns a schema that covers the read's generation. It fails only if no replica of any shard supplies
// one, so the error names a shard that the read uses.
func (r *Read) fetchSchema(ctx context.Context) (*schema.Index, *apierror.Error) {
	index, err := r.executor.options.Schemas.Cover(ctx, r.Generation)
	switch {
	case err == nil:
		return index, nil
	case r.hasFeatures:
		shardCount := r.executor.options.Config.Stores.Feature.ShardCount
		return nil, err.WithShard(genpinv1.Store_STORE_FEATURE, cluster.GetKeyShard(r.featureQuery.EntityId, shardCount))
	}
	return nil, err.WithShard(genpinv1.Store_STORE_DOCUMENT, 0)
}

// nameFeatures replaces the packed rows of r.features with named values.
func (r *Read) nameFeatures(ctx context.Context) *apierror.Error {
	schemas := r.executor.options.Schemas
	named, err := encodeNamedFeatures(schemas.GetCached(), r.features)
	if errors.Is(err, row.ErrUnknownColumns) {
		index, coverErr := r.fetchSchema(ctx)
		if coverErr != nil {
			return coverErr
		}
		named, err = encodeNamedFeatures(index, r.features)
	}
	if err != nil {
		return apierror.New(apierror.Internal, "a stored feature row does not match the schema: %v", err)
	}
	r.features = named
	return nil
}

// encodeNamedFeatures converts encoded FeatureGroup fields with packed rows to ones with values.
func encodeNamedFeatures(index *schema.Index, packed []byte) ([]byte, error) {
	destination := make([]byte, 0, namedSizeFactor*len(packed))
	var cells []row.Cell
	for groups := (wire.Reader{Rest: packed}); groups.Next(); {
		var columns []*genpinv1.Column
		var start int
		destination, start = wire.BeginField(destination, responseFeaturesField)
		for fields := (wire.Reader{Rest: groups.Bytes}); fields.Next(); {
			switch fields.Number {
			case groupNameField:
				destination = wire.AppendBytes(destination, groupNameField, fields.Bytes)
				if group := index.GetGroup(string(fields.Bytes)); group != nil {
					columns = group.Columns
				}
			case groupGenerationField:
				destination = wire.AppendVarint(destination, groupGenerationField, fields.Integer)
			case groupPackedRowField:
				var err error
				if cells, err = row.Decode(cells, columns, fields.Bytes); err != nil {
					return nil, err
				}
				named, valuesStart := wire.BeginField(destination, groupValuesField)
				destination = wire.EndField(row.AppendNamed(named, columns, cells), valuesStart)
			}
		}
		destination = wire.EndField(destination, start)
	}
	return destination, nil
}

// AppendResponse appends the fields of the GetContextResponse of a read that has completed without Err.
func (r *Read) AppendResponse(destination []byte) []byte {
	// Bodies are rarely in a CPU cache. This overlaps their misses.
	for i := range r.hits {
		arena.Prefetch(r.hits[i].body[:min(len(r.hits[i].body), prefetchedBodyBytes)])
	}
	tokens := r.executor.tokens
	destination = wire.AppendVarint(destination, 1, r.Generation)
	if r.grant.IsStalenessKnown {
		destination = appendDuration(destination, 2, r.grant.Staleness)
	}
	destination = wire.AppendBytes(destination, 3, tokens.Encode(token.Session, r.Generation, nil))
	destination = wire.AppendBytes(destination, 4, tokens.Encode(token.Lease, r.Generation, nil))
	if r.grant.LeaseDuration > 0 {
		destination = appendDuration(destination, 5, r.grant.LeaseDuration)
	}
	if r.grant.Blocker != nil {
		destination = wire.AppendMessage(destination, 6, r.grant.Blocker)
	}
	destination = append(destination, r.features...)
	if r.hasWalk {
		var pageToken []byte
		if len(r.walker.NextCursor) > 0 {
			pageToken = wire.AppendBytes(nil, 3, tokens.Encode(token.Page, r.Generation, r.walker.NextCursor))
		}
		destination = wire.AppendHeader(destination, 8, len(r.walker.Page)+len(pageToken))
		destination = append(append(destination, r.walker.Page...), pageToken...)
	}
	const scoreFieldBytes = 5
	for i := range r.hits {
		destination = append(wire.AppendHeader(destination, 9, len(r.hits[i].body)+scoreFieldBytes), r.hits[i].body...)
		destination = wire.AppendFixed32(destination, 3, math.Float32bits(r.hits[i].score))
	}
	return destination
}

func appendDuration(destination []byte, number byte, duration time.Duration) []byte {
	destination, start := wire.BeginField(destination, number)
	destination = wire.AppendVarint(wire.AppendVarint(destination, 1, uint64(duration/time.Second)), 2, uint64(duration%time.Second))
	return wire.EndField(destination, start)
}
