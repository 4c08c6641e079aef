package walk

import (
	"unsafe"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
)

// AppendHostRequest appends the fields of the HostWalk that runs the started walk from its beginning.
func (w *Walker) AppendHostRequest(destination []byte, generation uint64) []byte {
	query := &w.query
	destination = wire.AppendVarint(destination, storewire.WalkGeneration, generation)
	destination = wire.AppendBytes(destination, storewire.WalkStartID, query.StartID)
	for _, edgeType := range query.EdgeTypes {
		destination = wire.AppendBytes(destination, storewire.WalkEdgeTypes, edgeType)
	}
	destination = wire.AppendVarint(destination, storewire.WalkPageSize, uint64(query.PageSize))
	for _, id := range query.Cursor {
		destination = wire.AppendBytes(destination, storewire.WalkCursor, id)
	}
	for _, collector := range query.Collectors {
		var start int
		destination, start = wire.BeginField(destination, storewire.WalkCollectors)
		destination = wire.AppendVarint(destination, storewire.CollectorHop, uint64(collector.Hop))
		destination = wire.AppendBytes(destination, storewire.CollectorProperty, collector.Property)
		destination = wire.EndField(destination, start)
	}
	return append(destination, query.Filters.getEncoding()...)
}

// decodeRequest replaces q with a valid HostWalk, and reuses its slices. The strings alias encoded.
func (q *Query) decodeRequest(encoded []byte) (generation uint64, failure *apierror.Error) {
	*q = Query{EdgeTypes: q.EdgeTypes[:0], Cursor: q.Cursor[:0], Collectors: q.Collectors[:0]}
	isWellFormed := true
	var filters []*genpinv1.HopFilter
	var filterSizes predicate.SizeChecker
	fields := wire.Reader{Rest: encoded}
	for isWellFormed && q.checkCounts() == nil && fields.Next() {
		switch fields.Number {
		case storewire.WalkGeneration:
			generation = fields.Integer
		case storewire.WalkStartID:
			q.StartID = aliasString(fields.Bytes)
		case storewire.WalkEdgeTypes:
			q.EdgeTypes = append(q.EdgeTypes, aliasString(fields.Bytes))
		case storewire.WalkPageSize:
			q.PageSize = storewire.ConvertCount(fields.Integer)
		case storewire.WalkCursor:
			q.Cursor = append(q.Cursor, fields.Bytes)
		case storewire.WalkCollectors:
			isWellFormed = q.decodeCollector(fields.Bytes)
		case storewire.WalkFilters:
			if err := CheckFilterSize(&filterSizes, len(filters), fields.Bytes); err != nil {
				return 0, err
			}
			filter := &genpinv1.HopFilter{}
			isWellFormed = filter.UnmarshalVTUnsafe(fields.Bytes) == nil
			filters = append(filters, filter)
		}
	}
	if !isWellFormed || fields.IsMalformed {
		return 0, apierror.New(apierror.InvalidArgument, "the HostWalk is malformed")
	}
	if generation == 0 {
		return 0, apierror.NewInvalidField("generation", generation, "expected at least 1")
	}
	if err := q.checkCounts(); err != nil {
		return 0, err
	}
	if q.Filters, failure = CompileFilters(filters, len(q.EdgeTypes)); failure != nil {
		return 0, failure
	}
	return generation, q.checkFields()
}

func (q *Query) decodeCollector(encoded []byte) (isWellFormed bool) {
	var collector Collector
	fields := wire.Reader{Rest: encoded}
	for fields.Next() {
		switch fields.Number {
		case storewire.CollectorHop:
			collector.Hop = storewire.ConvertCount(fields.Integer)
		case storewire.CollectorProperty:
			collector.Property = aliasString(fields.Bytes)
		}
	}
	q.Collectors = append(q.Collectors, collector)
	return !fields.IsMalformed
}

func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

func (q *Query) checkCounts() *apierror.Error {
	switch {
	case len(q.EdgeTypes) > limits.MaxWalkHops:
		return apierror.NewLimitExceeded("edge_types", len(q.EdgeTypes), limits.MaxWalkHops, "or more names")
	case len(q.Cursor) > limits.MaxWalkHops:
		return apierror.NewLimitExceeded("cursor", len(q.Cursor), limits.MaxWalkHops, "or more ids")
	case len(q.Collectors) > limits.MaxFilters:
		return apierror.NewLimitExceeded("collectors", len(q.Collectors), limits.MaxFilters, "or more elements")
	}
	return nil
}

func (q *Query) checkFields() *apierror.Error {
	if err := schema.CheckID("start_node_id", q.StartID); err != nil {
		return err
	}
	for _, edgeType := range q.EdgeTypes {
		if err := schema.CheckName("edge_types", edgeType); err != nil {
			return err
		}
	}
	if q.PageSize > limits.MaxPageSize {
		return apierror.NewLimitExceeded("page_size", q.PageSize, limits.MaxPageSize, "steps")
	}
	for _, collector := range q.Collectors {
		if collector.Hop > len(q.EdgeTypes) {
			return apierror.NewInvalidField("collectors.hop", collector.Hop, "expected 0 to %d, the number of edge_types", len(q.EdgeTypes))
		}
	}
	if len(q.Cursor) > 0 && (len(q.Collectors) > 0 || !isValidCursor(q.Cursor, len(q.EdgeTypes))) {
		return apierror.New(apierror.InvalidArgument, "cursor has %d ids: expected those of a page token, and no collectors", len(q.Cursor))
	}
	return nil
}
