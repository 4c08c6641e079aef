package read

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/keyword"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/vector"
)

// The stores keep an owner's documents under one key, in no index. A read scans that key beside its search, and Complete
// ranks the rows outside the loop, once the schema has given the metric.

// The scans of an owner's key.
const (
	documentScan = iota
	// vectorScan is needed only for a named vector.
	vectorScan
	scanCount
)

// maxOwnScanRows bounds one lookup of a scan.
const maxOwnScanRows = 1024

var errOwnDocumentsTooLarge = apierror.NewLimitExceeded("documents.owner_id",
	limits.MaxOwnDocumentBytes+1, limits.MaxOwnDocumentBytes, "or more bytes of own documents and their vectors")

// ownDocuments is the state of the search of one owner's documents.
type ownDocuments struct {
	// search is the encoded SearchQuery of the shared documents, without its ranking. It has the walk's values.
	search []byte
	// keywordWeights are the encoded KeywordWeights of the shared documents' search, if the query has a text.
	keywordWeights []byte
	// rows has the result of each scan, ascending by subkey.
	rows      [scanCount][]storewire.Row
	byteCount int
}

func (o *ownDocuments) getByteCount() int {
	if o == nil {
		return 0
	}
	return len(o.search) + o.byteCount
}

// checkOwner checks what names the owner, if anything does.
func (r *request) checkOwner() *apierror.Error {
	query := &r.documentQuery
	switch {
	case query.Owner != nil && query.OwnerId != "":
		return apierror.NewInvalidField("documents.owner_id", query.OwnerId, "set only one of owner_id and owner")
	case query.Owner != nil:
		return r.addReference("documents.owner", query.Owner)
	case query.OwnerId != "":
		return schema.CheckID("documents.owner_id", query.OwnerId)
	}
	return nil
}

// resolveOwner sets documents.ownerID. The keys must have been resolved, and the walk must have ended if the owner is one of its nodes.
func (r *Read) resolveOwner() *apierror.Error {
	query := &r.documentQuery
	r.documents.ownerID = query.OwnerId
	if query.Owner == nil {
		return nil
	}
	ids := r.listEntityIDs([]*genpinv1.EntityReference{query.Owner})
	if len(ids) > 1 {
		return apierror.NewInvalidField("documents.owner.walk_hop", query.Owner.GetWalkHop(),
			"the walk has %d nodes at this hop, expected at most one owner", len(ids))
	}
	r.documents.ownerID = cmp.Or(ids...)
	return nil
}

// getScanPrefix returns the row whose subkey begins those of scan.
func (r *Read) getScanPrefix(scan int) storewire.DocumentRow {
	row := storewire.DocumentRow{OwnerID: r.documents.ownerID}
	if scan == vectorScan {
		row.VectorName = r.documentQuery.VectorName
	}
	return row
}

func (r *Read) startOwnScans(search []byte) {
	r.documents.own = &ownDocuments{search: bytes.Clone(search)}
	r.requestOwnRows(documentScan, initialByteLimit)
	if r.documentQuery.VectorName != "" {
		r.requestOwnRows(vectorScan, initialByteLimit)
	}
}

func (r *Read) requestOwnRows(scan, byteLimit int) {
	prefix := r.getScanPrefix(scan)
	lookup := &storewire.Lookup{
		Key: prefix.AppendKey(nil), ScanPrefix: prefix.AppendSubkey(nil), ScanLimit: maxOwnScanRows, ByteLimit: byteLimit,
	}
	if rows := r.documents.own.rows[scan]; len(rows) > 0 {
		lookup.ScanAfter = rows[len(rows)-1].Subkey
	}
	r.addLookup(ownPart, scan, genpinv1.Store_STORE_DOCUMENT, lookup)
}

func (r *Read) addOwnRows(scan int, result *storewire.LookupResult) *apierror.Error {
	// rowOverheadBytes makes the limit bound the number of rows too.
	const rowOverheadBytes = 256
	own := r.documents.own
	usesDefaultVector := r.hasRanking(vectorRanking) && r.documentQuery.VectorName == ""
	for _, row := range result.Rows {
		if scan == documentScan && !usesDefaultVector && !storewire.IsMark(row.Value) {
			// Only some replicas still have a dropped default vector, so it must not count towards the limit.
			_, row.Value = storewire.SplitDocument(row.Value)
		}
		own.byteCount += rowOverheadBytes + len(row.Subkey) + len(row.Value)
		row = storewire.Row{Subkey: bytes.Clone(row.Subkey), Value: bytes.Clone(row.Value), Generation: row.Generation}
		own.rows[scan] = append(own.rows[scan], row)
	}
	switch {
	case own.byteCount > limits.MaxOwnDocumentBytes:
		return errOwnDocumentsTooLarge
	case !result.HasMore && result.RequiredBytes == 0:
		return nil
	case len(result.Rows) == 0 && result.RequiredBytes == 0:
		return ErrProtocol
	}
	byteLimit := max(result.RequiredBytes, own.byteCount, initialByteLimit)
	if err := r.checkWork(byteLimit); err != nil {
		return err
	}
	r.requestOwnRows(scan, byteLimit)
	return nil
}

// rankOwnDocuments replaces the shared hits by the best k of those and the owner's documents.
func (r *Read) rankOwnDocuments() *apierror.Error {
	d := &r.documents
	rankings, err := r.scoreOwnDocuments()
	if err != nil {
		return apierror.New(apierror.Internal, "a stored own document does not match the schema: %v", err)
	}
	r.combineRankings(rankings)
	d.own = nil
	d.bodyBytes = 0
	for index := range d.entries {
		d.bodyBytes += d.entries[index].GetBodySize()
	}
	return nil
}

// ownScorers has nil for a ranking that the query lacks.
type ownScorers struct {
	vector  *vector.Scorer
	keyword *keyword.Scorer
}

func (r *Read) newOwnScorers() (scorers ownScorers, err error) {
	if r.hasRanking(keywordRanking) {
		if scorers.keyword, err = r.newKeywordScorer(); err != nil {
			return scorers, err
		}
	}
	if !r.hasRanking(vectorRanking) {
		return scorers, nil
	}
	options, err := vector.NewOptions(r.schema.FindVector(r.documentQuery.VectorName))
	if err == nil {
		scorers.vector, err = vector.NewScorer(options, r.documentQuery.Vector)
	}
	return scorers, err
}

// scoreOwnDocuments returns the owner's documents that match each ranking, and counts those that it cannot use.
func (r *Read) scoreOwnDocuments() (rankings [rankingCount][]rankedDocument, err error) {
	d := &r.documents
	if len(d.own.rows[documentScan]) == 0 {
		return rankings, nil
	}
	search := &genpinv1.SearchQuery{}
	if err := search.UnmarshalVTUnsafe(d.own.search); err != nil {
		return rankings, err
	}
	search.IsBeforeFormat_5 = !r.hasFormat5
	isMatch, refusal := predicate.CompileSearch(search)
	if refusal != nil {
		return rankings, refusal
	}
	scorers, err := r.newOwnScorers()
	if err != nil {
		return rankings, err
	}
	key := r.getScanPrefix(documentScan).AppendKey(nil)
	for _, stored := range d.own.rows[documentScan] {
		if storewire.IsMark(stored.Value) {
			d.invalidCount++
			continue
		}
		row := storewire.DecodeDocumentRow(key, stored.Subkey)
		document, err := r.decodeOwnDocument(row, stored.Value)
		if err != nil {
			return rankings, err
		}
		if scorers.vector != nil && len(document.Vector) == 0 {
			d.missingVectorCount++
		}
		if !isMatch(document) {
			continue
		}
		candidate := rankedDocument{entry: r.buildEntry(row, stored), isOwn: true}
		if scorers.vector != nil && len(document.Vector) > 0 {
			if candidate.score, err = scorers.vector.ComputeScore(document.Vector); err != nil {
				return rankings, err
			}
			rankings[vectorRanking] = append(rankings[vectorRanking], candidate)
		}
		if scorers.keyword == nil {
			continue
		}
		if candidate.score = scorers.keyword.ComputeScore(getBytes(document.Text)); candidate.score > 0 {
			rankings[keywordRanking] = append(rankings[keywordRanking], candidate)
		}
	}
	return rankings, nil
}

// decodeOwnDocument returns the document of row with the searched vector, or without any if it has no usable one.
func (r *Read) decodeOwnDocument(row storewire.DocumentRow, value []byte) (*genpinv1.StoredDocument, error) {
	document := &genpinv1.StoredDocument{}
	if err := document.UnmarshalVTUnsafe(value); err != nil || r.documentQuery.VectorName == "" {
		return document, err
	}
	row.VectorName = r.documentQuery.VectorName
	vectors := r.documents.own.rows[vectorScan]
	index, exists := slices.BinarySearchFunc(vectors, row.AppendSubkey(nil), func(stored storewire.Row, subkey []byte) int {
		return bytes.Compare(stored.Subkey, subkey)
	})
	if !exists || storewire.IsMark(vectors[index].Value) {
		return document, nil
	}
	stored := &genpinv1.StoredVector{}
	err := stored.UnmarshalVTUnsafe(vectors[index].Value)
	if digest := sha256.Sum256(getBytes(document.Text)); bytes.Equal(digest[:], stored.TextSha256) {
		document.Vector = stored.Vector
	}
	return document, err
}
