package read

import (
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/gateway/cache"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

// A fetch has one of documents.entries for each row that it looks up, in the order of the answer. Until the last
// lookup is answered, an entry's Body is nil for an absent document, and the stored value for a mark.

func (r *request) isFetch() bool { return len(r.documentQuery.Ids) > 0 }

func (r *request) checkFetch() *apierror.Error {
	query := &r.documentQuery
	hasRanking := len(query.Vector) > 0 || query.VectorName != "" || query.K != 0 || query.Exact || query.Text != ""
	isSearch := hasRanking || len(query.Filters) > 0 || query.Predicate != nil
	switch {
	case len(query.Ids) > limits.MaxFetchedDocuments:
		return apierror.NewLimitExceeded("documents.ids", len(query.Ids), limits.MaxFetchedDocuments, "ids")
	case isSearch:
		return apierror.NewInvalidField("documents.ids", query.Ids[0],
			"it cannot be combined with vector, vector_name, text, k, exact, filters or predicate")
	}
	for _, id := range query.Ids {
		if err := schema.CheckID("documents.ids", id); err != nil {
			return err
		}
	}
	slices.Sort(query.Ids)
	query.Ids = slices.Compact(query.Ids)
	return nil
}

// countRowsPerID returns 2 if a fetch looks up the own document of each id before the shared one, and otherwise 1.
func (r *Read) countRowsPerID() int {
	if r.documents.ownerID == "" {
		return 1
	}
	return 2
}

// getFetchedRow returns the row of the entry at index.
func (r *Read) getFetchedRow(index int) storewire.DocumentRow {
	rowsPerID := r.countRowsPerID()
	row := storewire.DocumentRow{ID: r.documentQuery.Ids[index/rowsPerID]}
	if index%rowsPerID == 0 {
		row.OwnerID = r.documents.ownerID
	}
	return row
}

func (r *Read) startFetch() {
	r.documents.entries = append(r.documents.entries, make([]cache.Entry, len(r.documentQuery.Ids)*r.countRowsPerID())...)
	r.continueFetch()
}

func (r *Read) continueFetch() {
	d := &r.documents
	for ; d.nextIndex < len(d.entries) && r.pendingCounts[fetchPart] < maxPendingBodies; d.nextIndex++ {
		r.requestDocument(d.nextIndex, initialByteLimit)
	}
}

func (r *Read) requestDocument(index, byteLimit int) {
	row := r.getFetchedRow(index)
	lookup := &storewire.Lookup{Key: row.AppendKey(nil), Subkeys: []string{string(row.AppendSubkey(nil))}, ByteLimit: byteLimit}
	r.addLookup(fetchPart, index, genpinv1.Store_STORE_DOCUMENT, lookup)
}

func (r *Read) addFetchedDocument(index int, result *storewire.LookupResult) *apierror.Error {
	if result.RequiredBytes > 0 {
		// The other pending documents may be as large.
		if err := r.checkWork(result.RequiredBytes * int(r.pendingCounts[fetchPart]+1)); err != nil {
			return err
		}
		r.requestDocument(index, result.RequiredBytes)
		return nil
	}
	entry := &r.documents.entries[index]
	switch {
	case len(result.Rows) > 1:
		return ErrProtocol
	case len(result.Rows) == 0:
	case storewire.IsMark(result.Rows[0].Value):
		*entry = cache.Entry{Generation: result.Rows[0].Generation, Body: slices.Clone(result.Rows[0].Value)}
	default:
		*entry = r.buildEntry(r.getFetchedRow(index), result.Rows[0])
		r.documents.bodyBytes += len(entry.Body)
	}
	if err := r.checkResponseSize(); err != nil {
		return err
	}
	r.continueFetch()
	if r.pendingCounts[fetchPart] > 0 {
		return nil
	}
	return r.finishFetch()
}

// finishFetch removes the absent documents, or returns the error of the first invalid one.
func (r *Read) finishFetch() *apierror.Error {
	d := &r.documents
	d.entries = slices.DeleteFunc(d.entries, func(entry cache.Entry) bool { return entry.Body == nil })
	for _, entry := range d.entries {
		if storewire.IsMark(entry.Body) {
			return schema.NewInvalidItemError(entry.Body, entry.Generation)
		}
		d.hits = append(d.hits, hit{})
	}
	return r.checkResponseSize()
}

// buildEntry returns the document of the answer for stored, the valid version of row. It does not alias stored. It is
// not cached, because the keys of the cache have no owner.
func (r *Read) buildEntry(row storewire.DocumentRow, stored storewire.Row) cache.Entry {
	entry := cache.Entry{ID: getBytes(row.ID), Generation: stored.Generation}
	withoutText, content := storewire.SplitDocument(stored.Value)
	if r.documentQuery.OmitText {
		content = withoutText
	}
	entry.Body = cache.AppendHeader(nil, entry.ID, entry.Generation)
	if row.OwnerID != "" {
		entry.Body = wire.AppendBytes(entry.Body, fieldnumber.DocumentOwnerID, row.OwnerID)
	}
	entry.Body = append(entry.Body, content...)
	return entry
}
