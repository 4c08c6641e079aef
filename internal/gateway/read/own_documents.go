package read

import (
	"bytes"
	"cmp"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/storewire"
)

// The stores keep an owner's documents under one key, in no index. A read scans that key beside its search. A large read
// ranks the rows of each round before it requests the next, and keeps only the best. So its memory does not grow with the
// owner's documents, and its work ends at its deadline. Any other read ranks them in Complete, which no main loop waits for.

// The scans of an owner's key. Both are ordered by the documents' ids.
const (
	documentScan = iota
	// vectorScan is needed only for a named vector.
	vectorScan
	scanCount
)

// One lookup of a scan returns at most maxOwnScanRows, and at most maxOwnScanBytes unless one row has more. Ranking them
// takes some milliseconds.
const (
	maxOwnScanRows  = 1024
	maxOwnScanBytes = 512 << 10
)

// ownDocuments is the state of the search of one owner's documents.
type ownDocuments struct {
	// search is the encoded SearchQuery of the shared documents, without its ranking. It has the walk's values.
	search []byte
	// keywordWeights are the encoded KeywordWeights of the shared documents' search, if the query has a text.
	keywordWeights []byte
	scans          [scanCount]ownScan
	// unranked have arrived, and have unrankedBytes.
	unranked      []ownDocument
	unrankedBytes int
	// ranker is nil until the first document is ranked.
	ranker *ownRanker
}

type ownDocument struct {
	id     []byte
	stored storewire.Row
	// namedVector is the value of its searched vector, or nil.
	namedVector []byte
}

type ownScan struct {
	prefix []byte
	// rows are those of the last lookup that have not been used. lastSubkey is that of its last row.
	rows       []storewire.Row
	lastSubkey []byte
	// lastBytes is the size of that lookup's rows, and byteLimit the limit of the next.
	lastBytes, byteLimit int
	isPending, hasMore   bool
}

func (s *ownScan) isFinished() bool { return len(s.rows) == 0 && !s.hasMore }

// getID returns the id of the document of the first row.
func (s *ownScan) getID() []byte { return bytes.TrimPrefix(s.rows[0].Subkey, s.prefix) }

func (o *ownDocuments) getByteCount() int {
	if o == nil {
		return 0
	}
	return len(o.search) + o.scans[documentScan].lastBytes + o.scans[vectorScan].lastBytes + o.unrankedBytes + o.ranker.getByteCount()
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

func (r *Read) startOwnScans(search []byte) {
	own := &ownDocuments{search: bytes.Clone(search)}
	r.documents.own = own
	prefix := storewire.DocumentRow{OwnerID: r.documents.ownerID}
	own.scans[documentScan] = ownScan{prefix: prefix.AppendSubkey(nil), byteLimit: initialByteLimit, hasMore: true}
	r.requestOwnRows(documentScan)
	if prefix.VectorName = r.documentQuery.VectorName; prefix.VectorName != "" {
		own.scans[vectorScan] = ownScan{prefix: prefix.AppendSubkey(nil), byteLimit: initialByteLimit, hasMore: true}
		r.requestOwnRows(vectorScan)
	}
}

func (r *Read) requestOwnRows(index int) {
	scan := &r.documents.own.scans[index]
	scan.isPending = true
	r.addLookup(ownPart, index, genpinv1.Store_STORE_DOCUMENT, &storewire.Lookup{
		Key:        storewire.DocumentRow{OwnerID: r.documents.ownerID}.AppendKey(nil),
		ScanPrefix: scan.prefix, ScanAfter: scan.lastSubkey, ScanLimit: maxOwnScanRows, ByteLimit: scan.byteLimit,
	})
}

func (r *Read) addOwnRows(index int, result *storewire.LookupResult) *apierror.Error {
	if len(result.Rows) == 0 && result.RequiredBytes == 0 && result.HasMore {
		return ErrProtocol
	}
	scan := &r.documents.own.scans[index]
	scan.isPending = false
	scan.hasMore = result.HasMore || result.RequiredBytes > 0
	scan.lastBytes = 0
	for _, row := range result.Rows {
		scan.lastBytes += len(row.Subkey) + len(row.Value)
		scan.lastSubkey = bytes.Clone(row.Subkey)
		scan.rows = append(scan.rows, storewire.Row{Subkey: scan.lastSubkey, Value: bytes.Clone(row.Value), Generation: row.Generation})
	}
	scan.byteLimit = max(min(2*scan.lastBytes, maxOwnScanBytes), result.RequiredBytes, initialByteLimit)
	return r.advanceOwnScans()
}

// advanceOwnScans offers the documents for which everything has arrived, and continues the scans that have run out of rows.
func (r *Read) advanceOwnScans() *apierror.Error {
	own := r.documents.own
	if r.hasRanking(keywordRanking) && own.keywordWeights == nil {
		return nil
	}
	documents, vectors := &own.scans[documentScan], &own.scans[vectorScan]
	for ; len(documents.rows) > 0; documents.rows = documents.rows[1:] {
		for len(vectors.rows) > 0 && bytes.Compare(vectors.getID(), documents.getID()) < 0 {
			vectors.rows = vectors.rows[1:]
		}
		if len(vectors.rows) == 0 && vectors.hasMore {
			break
		}
		var namedVector []byte
		if len(vectors.rows) > 0 && bytes.Equal(vectors.getID(), documents.getID()) {
			namedVector = vectors.rows[0].Value
		}
		if err := r.offerOwnDocument(ownDocument{documents.getID(), documents.rows[0], namedVector}); err != nil {
			return err
		}
	}
	if documents.isFinished() || r.trySuspend(ownPart) {
		return nil
	}
	return r.continueOwnScans()
}

func (r *Read) continueOwnScans() *apierror.Error {
	for index, scan := range r.documents.own.scans {
		if len(scan.rows) > 0 || scan.isPending || !scan.hasMore {
			continue
		}
		if err := r.checkWork(scan.byteLimit); err != nil {
			return err
		}
		r.requestOwnRows(index)
	}
	return nil
}
