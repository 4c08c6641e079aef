package read

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"
	"unsafe"

	vtdurationpb "github.com/planetscale/vtprotobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/durationpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/keyword"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/sourcelag"
	"github.com/bilmora/genpin/internal/token"
	"github.com/bilmora/genpin/internal/walk"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// request is a decoded GetContextRequest. Its strings alias encoded.
type request struct {
	encoded                            []byte
	hasFeatures, hasWalk, hasDocuments bool
	featureQuery                       genpinv1.FeatureQuery
	walkQuery                          genpinv1.WalkQuery
	documentQuery                      genpinv1.DocumentQuery
	sessionToken, leaseToken           string
	maxStaleness                       durationpb.Duration
	clientCache                        genpinv1.DocumentCache
	cursor                             [][]byte
	readSet                            sourcelag.ReadSet
	// terms are those of documentQuery.Text.
	terms keyword.Terms
	// keys has each distinct unique key of the queries.
	keys []requestedKey
	// pagePayload is that of the page token. It is decoded into cursor once the start of the walk is known.
	pagePayload []byte
	// storedEdgeTypes has, for each hop, the type of the rows that it follows.
	storedEdgeTypes []string
	// walkFilters is nil if the walk has none.
	walkFilters    *walk.Filters
	predicateSizes predicate.SizeChecker
	// collectors has one element for each distinct hop and property of the filters, so a property is parsed once for each step.
	collectors []walk.Collector
}

// findCollector returns the index in collectors that serves source, or -1.
func (r *request) findCollector(source *genpinv1.WalkProperty) int {
	return slices.IndexFunc(r.collectors, func(c walk.Collector) bool { return c.Hop == int(source.Hop) && c.Property == source.Property })
}

// addCollector adds a collector for source, unless one serves it already.
func (r *request) addCollector(source *genpinv1.WalkProperty, filterIndex int) {
	if r.findCollector(source) < 0 {
		r.collectors = append(r.collectors, walk.Collector{Hop: int(source.Hop), Property: source.Property, FilterIndex: filterIndex})
	}
}

func (r *request) resetRequest() {
	const maxPooledNames = 64
	clear(r.featureQuery.Groups)
	clear(r.collectors)
	*r = request{
		encoded:       wire.Recycle(r.encoded, maxPooledBufferBytes),
		featureQuery:  genpinv1.FeatureQuery{Groups: wire.Recycle(r.featureQuery.Groups, maxPooledNames)},
		walkQuery:     genpinv1.WalkQuery{EdgeTypes: wire.Recycle(r.walkQuery.EdgeTypes, maxPooledNames)},
		documentQuery: genpinv1.DocumentQuery{Vector: wire.Recycle(r.documentQuery.Vector, limits.MaxVectorDimension)},
		collectors:    r.collectors[:0],
	}
}

// requestFields are all length-delimited.
var requestFields = (&genpinv1.GetContextRequest{}).ProtoReflect().Descriptor().Fields()

func (r *Read) decodeRequest() *apierror.Error {
	fields := wire.Reader{Rest: r.encoded}
	var err error
	for err == nil && fields.Next() {
		// Other decoders, such as that of the log of reads, refuse field 0, and a known field with another wire type.
		if fields.Number == 0 || fields.Bytes == nil && requestFields.ByNumber(fields.Number) != nil {
			fields.IsMalformed = true
			break
		}
		switch fields.Number {
		case fieldnumber.GetContextRequestFeatures:
			r.hasFeatures = true
			if err := r.checkEntityCount(fields.Bytes); err != nil {
				return err
			}
			err = r.featureQuery.UnmarshalVTUnsafe(fields.Bytes)
		case fieldnumber.GetContextRequestWalk:
			r.hasWalk = true
			if err := r.checkWalkSize(fields.Bytes); err != nil {
				return err
			}
			err = r.walkQuery.UnmarshalVTUnsafe(fields.Bytes)
		case fieldnumber.GetContextRequestDocuments:
			r.hasDocuments = true
			if err := r.checkDocumentSize(fields.Bytes); err != nil {
				return err
			}
			err = r.decodeDocumentQuery(fields.Bytes)
		case fieldnumber.GetContextRequestDocumentCache:
			err = r.clientCache.UnmarshalVT(fields.Bytes)
		case fieldnumber.GetContextRequestSessionToken:
			r.sessionToken = unsafe.String(unsafe.SliceData(fields.Bytes), len(fields.Bytes))
		case fieldnumber.GetContextRequestLeaseToken:
			r.leaseToken = unsafe.String(unsafe.SliceData(fields.Bytes), len(fields.Bytes))
		case fieldnumber.GetContextRequestMaxStaleness:
			r.Pin.IsBounded = true
			err = (*vtdurationpb.Duration)(&r.maxStaleness).UnmarshalVT(fields.Bytes)
		}
	}
	if err != nil || fields.IsMalformed {
		return apierror.NewInvalidField("request", fmt.Sprint(len(r.encoded), " bytes"), "expected an encoded GetContextRequest")
	}
	return nil
}

// decodeDocumentQuery copies a packed vector at once, into memory that the read keeps.
func (r *request) decodeDocumentQuery(encoded []byte) error {
	query := &r.documentQuery
	first := wire.Reader{Rest: encoded}
	if first.Next() && first.Number == fieldnumber.DocumentQueryVector && first.Bytes != nil && len(first.Bytes)%4 == 0 && len(query.Vector) == 0 {
		dimension := len(first.Bytes) / 4
		query.Vector = slices.Grow(query.Vector, dimension)[:dimension]
		copy(getVectorBytes(query.Vector), first.Bytes)
		encoded = first.Rest
	}
	return query.UnmarshalVTUnsafe(encoded)
}

// getVectorBytes returns the memory of vector, which on the supported processors is its packed encoding.
func getVectorBytes(vector []float32) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(vector))), 4*len(vector))
}

func (r *Read) checkRequest() *apierror.Error {
	if !r.hasFeatures && !r.hasWalk && !r.hasDocuments {
		return apierror.NewInvalidField("request", "", "set at least one of features, walk and documents")
	}
	if err := cmp.Or(r.checkFeatureQuery(), r.checkWalkQuery(), r.checkDocumentQuery()); err != nil {
		return err
	}
	r.setReadSet()
	if err := r.decodeTokens(); err != nil {
		return err
	}
	return r.checkMaxStaleness()
}

func checkNames(field string, names []string, limit int) *apierror.Error {
	if len(names) > limit {
		return apierror.NewLimitExceeded(field, len(names), limit, "elements")
	}
	for _, name := range names {
		if err := schema.CheckName(field, name); err != nil {
			return err
		}
	}
	return nil
}

func (r *request) checkFeatureQuery() *apierror.Error {
	if !r.hasFeatures {
		return nil
	}
	query := &r.featureQuery
	if err := cmp.Or(r.checkEntities(), checkNames("features.groups", query.Groups, limits.MaxFeatureGroups)); err != nil {
		return err
	}
	slices.Sort(query.Groups)
	query.Groups = slices.Compact(query.Groups)
	return nil
}

func (r *request) checkWalkQuery() *apierror.Error {
	if !r.hasWalk {
		return nil
	}
	query := &r.walkQuery
	if query.PageSize > limits.MaxPageSize {
		return apierror.NewLimitExceeded("walk.page_size", int(query.PageSize), limits.MaxPageSize, "steps")
	}
	query.PageSize = cmp.Or(query.PageSize, limits.DefaultPageSize)
	err := cmp.Or(r.checkWalkStart(), checkNames("walk.edge_types", query.EdgeTypes, limits.MaxWalkHops))
	if err == nil {
		err = r.setStoredEdgeTypes()
	}
	if err != nil {
		return err
	}
	if r.walkFilters, err = walk.CompileFilters(query.Filters, len(query.EdgeTypes)); err != nil {
		return err.WithFieldPrefix("walk.")
	}
	return nil
}

func (r *request) checkDocumentQuery() *apierror.Error {
	query := &r.documentQuery
	switch {
	case !r.hasDocuments:
		return nil
	case query.K > limits.MaxK:
		return apierror.NewLimitExceeded("documents.k", int(query.K), limits.MaxK, "documents")
	case len(query.Vector) > limits.MaxVectorDimension:
		return apierror.NewLimitExceeded("documents.vector", len(query.Vector), limits.MaxVectorDimension, "components")
	case len(query.Filters) > limits.MaxFilters:
		return apierror.NewLimitExceeded("documents.filters", len(query.Filters), limits.MaxFilters, "filters")
	}
	if err := r.checkOwner(); err != nil {
		return err
	}
	if r.isFetch() {
		return r.checkFetch()
	}
	if query.VectorName != "" {
		if err := schema.CheckName("documents.vector_name", query.VectorName); err != nil {
			return err
		}
	}
	if err := r.checkText(); err != nil {
		return err
	}
	query.K = cmp.Or(query.K, limits.DefaultK)
	labelBytes := r.countPredicateBytes(nil)
	for i, filter := range query.Filters {
		if err := r.checkFilter(filter); err != nil {
			return err.WithFieldPrefix(fmt.Sprintf("documents.filters[%d].", i))
		}
		if filter.FromWalk != nil {
			r.addCollector(filter.FromWalk, i)
		}
		slices.Sort(filter.Values)
		filter.Values = slices.Compact(filter.Values)
		for _, value := range filter.Values {
			labelBytes += len(filter.Name) + 1 + len(value)
		}
	}
	if err := checkLabelBytes(labelBytes); err != nil {
		return err
	}
	return r.checkDocumentPredicate()
}

// checkLabelBytes bounds the labels of one search, which repeat the filter's name and go to every shard.
func checkLabelBytes(size int) *apierror.Error {
	if size > limits.MaxFilterBytes {
		return apierror.NewLimitExceeded("documents.filters", size, limits.MaxFilterBytes, "bytes of labels")
	}
	return nil
}

// hasEmptyFilter reports whether a filter has no source of values, so that no document matches.
func (r *request) hasEmptyFilter() bool {
	return slices.ContainsFunc(r.documentQuery.Filters, func(filter *genpinv1.LabelFilter) bool {
		return len(filter.Values) == 0 && filter.FromWalk == nil
	})
}

func (r *request) checkFilter(filter *genpinv1.LabelFilter) *apierror.Error {
	if err := schema.CheckName("name", filter.Name); err != nil {
		return err
	}
	source := filter.FromWalk
	switch {
	case strings.Contains(filter.Name, "="):
		return apierror.NewInvalidField("name", filter.Name, `a label name must not contain "="`)
	case len(filter.Values) > 0 && source != nil:
		return apierror.NewInvalidField("values", filter.Values, "set only one of values and from_walk")
	case len(filter.Values) > limits.MaxFilterValues:
		return apierror.NewLimitExceeded("values", len(filter.Values), limits.MaxFilterValues, "values")
	case source != nil:
		return r.checkWalkProperty(source)
	}
	for _, value := range filter.Values {
		if !utf8.ValidString(value) {
			return apierror.NewInvalidField("values", value, "expected UTF-8")
		}
	}
	return nil
}

func (r *request) checkWalkProperty(source *genpinv1.WalkProperty) *apierror.Error {
	switch {
	case !r.hasWalk:
		return apierror.NewInvalidField("from_walk", source.Property, "the request has no walk")
	case int(source.Hop) > len(r.walkQuery.EdgeTypes):
		return apierror.NewInvalidField("from_walk.hop", source.Hop, "expected 0 to %d, the number of walk.edge_types", len(r.walkQuery.EdgeTypes))
	case source.Property == "":
		return apierror.NewInvalidField("from_walk.property", "", "a value is required")
	}
	return nil
}

// decodeToken adds the token's history to r.Pin. It returns generation 0 for an empty text.
func (r *Read) decodeToken(kind token.Kind, field, text string) (generation uint64, payload []byte, failure *apierror.Error) {
	if text == "" {
		return 0, nil, nil
	}
	content, err := r.factory.tokens.Decode(kind, field, text)
	if err != nil {
		return 0, nil, apierror.FromError(err)
	}
	if err := r.addLaggingSources(content.LaggingSources); err != nil {
		return 0, nil, apierror.NewInvalidField(field, text, "%v", err)
	}
	switch {
	case content.HistoryID == 0:
		r.Pin.HasTokenWithoutHistory = true
	case r.Pin.HistoryID == 0:
		r.Pin.HistoryID = content.HistoryID
	case r.Pin.HistoryID != content.HistoryID:
		return 0, nil, apierror.New(apierror.HistoryMismatch, "%s belongs to history %016x, but another token of the request to history %016x",
			field, content.HistoryID, r.Pin.HistoryID)
	}
	return content.Generation, content.Payload, nil
}

// decodeSessionToken returns the highest generation among the token's parts, and sets Pin.EarlierSessions to the others.
func (r *Read) decodeSessionToken() (highest uint64, _ *apierror.Error) {
	if count := strings.Count(r.sessionToken, token.SessionSeparator) + 1; count > limits.MaxSessionTokenParts {
		return 0, apierror.NewLimitExceeded("session_token", count, limits.MaxSessionTokenParts, "parts")
	}
	for part := range strings.SplitSeq(r.sessionToken, token.SessionSeparator) {
		generation, _, err := r.decodeToken(token.Session, "session_token", part)
		if err != nil {
			return 0, err
		}
		if earlier := min(highest, generation); earlier != 0 {
			r.Pin.EarlierSessions = append(r.Pin.EarlierSessions, earlier)
		}
		highest = max(highest, generation)
	}
	return highest, nil
}

// decodeCursor sets r.cursor from the page token, which must belong to the walk from startID.
func (r *request) decodeCursor(startID string) *apierror.Error {
	var err error
	if r.cursor, err = walk.DecodeCursor(r.pagePayload, startID, r.storedEdgeTypes, r.walkFilters); err != nil {
		return apierror.NewInvalidField("walk.page_token", r.walkQuery.PageToken, "%v", err)
	}
	return nil
}

func (r *Read) decodeTokens() *apierror.Error {
	pageToken := r.walkQuery.PageToken
	session, sessionErr := r.decodeSessionToken()
	lease, _, leaseErr := r.decodeToken(token.Lease, "lease_token", r.leaseToken)
	page, pagePayload, pageErr := r.decodeToken(token.Page, "walk.page_token", pageToken)
	if err := cmp.Or(sessionErr, leaseErr, pageErr); err != nil {
		return err
	}
	if page != 0 {
		if lease != 0 && lease != page {
			return apierror.NewInvalidField("walk.page_token", pageToken, "it holds generation %d, but lease_token holds %d", page, lease)
		}
		r.pagePayload = pagePayload
		if r.walkQuery.StartKey == nil {
			if err := r.decodeCursor(r.walkQuery.StartNodeId); err != nil {
				return err
			}
		}
		lease = page
	}
	if lease != 0 && session > lease {
		return apierror.NewInvalidField("session_token", r.sessionToken, "it requires generation %d, but the lease holds %d", session, lease).
			WithGenerations(session, lease)
	}
	r.Pin.Session = session
	r.Pin.Lease = lease
	return nil
}

func (r *Read) checkMaxStaleness() *apierror.Error {
	if !r.Pin.IsBounded {
		return nil
	}
	r.Pin.MaxStaleness = r.maxStaleness.AsDuration()
	switch {
	case !r.maxStaleness.IsValid() || r.Pin.MaxStaleness <= 0:
		return apierror.NewInvalidField("max_staleness", r.Pin.MaxStaleness, "expected a positive duration; leave it out to read the newest generation")
	case r.Pin.Lease != 0:
		return apierror.NewInvalidField("max_staleness", r.Pin.MaxStaleness, "it cannot be combined with lease_token or walk.page_token")
	}
	return nil
}
