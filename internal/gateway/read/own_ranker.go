package read

import (
	"bytes"
	"crypto/sha256"
	"slices"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/keyword"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/vector"
)

// The work of ranking an own document, besides its size.
const (
	ownDocumentWorkBytes = 512
	// attributeWorkFactor is that of a byte of its labels and properties, and textWorkFactor that of a byte of its text.
	attributeWorkFactor = 16
	textWorkFactor      = 8
)

// ownMetrics has every metric. Only the schema says which is the vector's, and a loop cannot wait for that. So it ranks by all.
var ownMetrics = [...]vector.Metric{vector.Cosine, vector.InnerProduct}

// ownRanker keeps the best of an owner's documents. A scorer is nil if the query lacks its ranking.
type ownRanker struct {
	isMatch       func(*genpinv1.StoredDocument) bool
	keywordScorer *keyword.Scorer
	vectorScorers [len(ownMetrics)]*vector.Scorer
	byKeywords    bestDocuments
	byVector      [len(ownMetrics)]bestDocuments
	// invalidCount documents are marks, and missingVectorCount others have no usable vector.
	invalidCount, missingVectorCount uint64
}

// bestDocuments has the best k of the documents that it was offered, and fewer than k others.
type bestDocuments struct {
	candidates []rankedDocument
	byteCount  int
	// isTrimmed is set once the first k candidates are the best up to some document, in order.
	isTrimmed bool
	// err is set if the ranking has no result.
	err *apierror.Error
}

// canAdmit reports whether a document with score can be among the best k. Its id follows those of the candidates.
func (b *bestDocuments) canAdmit(score float32, k int) bool {
	return b.err == nil && (!b.isTrimmed || score > b.candidates[k-1].score)
}

func (b *bestDocuments) addCandidate(candidate rankedDocument, k int) {
	b.candidates = append(b.candidates, candidate)
	b.byteCount += len(candidate.entry.Body)
	if len(b.candidates) < 2*k && b.byteCount <= limits.MaxResponseBytes {
		return
	}
	slices.SortFunc(b.candidates, compareCandidates)
	if b.isTrimmed = len(b.candidates) >= k; b.isTrimmed {
		for _, dropped := range b.candidates[k:] {
			b.byteCount -= len(dropped.entry.Body)
		}
		b.candidates = slices.Delete(b.candidates, k, len(b.candidates))
	}
	// No response has room for these candidates beside the better ones, but later documents may displace them.
	for index := len(b.candidates) - 1; b.byteCount > limits.MaxResponseBytes; index-- {
		b.byteCount -= len(b.candidates[index].entry.Body)
		b.candidates[index].entry.Body = nil
	}
}

func (o *ownRanker) getByteCount() (byteCount int) {
	if o == nil {
		return 0
	}
	for index := range o.byVector {
		byteCount += o.byVector[index].byteCount
	}
	return byteCount + o.byKeywords.byteCount
}

func newOwnDocumentError(err error) *apierror.Error {
	return apierror.New(apierror.Internal, "a stored own document does not match the schema: %v", err)
}

func (r *Read) newOwnRanker() (_ *ownRanker, err error) {
	search := &genpinv1.SearchQuery{}
	if err := search.UnmarshalVTUnsafe(r.documents.own.search); err != nil {
		return nil, err
	}
	search.IsBeforeFormat_5 = !r.hasFormat5
	isMatch, refusal := predicate.CompileSearch(search)
	if refusal != nil {
		return nil, refusal
	}
	ranker := &ownRanker{isMatch: isMatch}
	if r.hasRanking(keywordRanking) {
		if ranker.keywordScorer, err = r.newKeywordScorer(); err != nil {
			return nil, err
		}
	}
	for index := 0; index < len(ownMetrics) && r.hasRanking(vectorRanking); index++ {
		query := r.documentQuery.Vector
		scorer, err := vector.NewScorer(vector.Options{Dimension: len(query), Metric: ownMetrics[index]}, query)
		if err != nil {
			// The check against the schema precedes this error, and names the request's field.
			ranker.byVector[index].err = newOwnDocumentError(err)
			continue
		}
		ranker.vectorScorers[index] = scorer
	}
	return ranker, nil
}

// offerOwnDocument takes the documents in the order of their ids.
func (r *Read) offerOwnDocument(offered ownDocument) *apierror.Error {
	if err := r.chargeWork(r.estimateOwnWork(offered.stored.Value)); err != nil {
		return err
	}
	own := r.documents.own
	own.unranked = append(own.unranked, offered)
	own.unrankedBytes += len(offered.stored.Subkey) + len(offered.stored.Value) + len(offered.namedVector)
	if r.workBytes <= limits.MaxReadWorkBytes {
		return nil
	}
	return r.drainUnranked()
}

func (r *Read) drainUnranked() *apierror.Error {
	own := r.documents.own
	for _, offered := range own.unranked {
		if err := r.rankOwnDocument(string(offered.id), offered.stored, offered.namedVector); err != nil {
			return err
		}
	}
	own.unranked = slices.Delete(own.unranked, 0, len(own.unranked))
	own.unrankedBytes = 0
	return nil
}

func (r *Read) rankOwnDocument(id string, stored storewire.Row, namedVector []byte) *apierror.Error {
	own := r.documents.own
	var err error
	if own.ranker == nil {
		if own.ranker, err = r.newOwnRanker(); err != nil {
			return newOwnDocumentError(err)
		}
	}
	ranker := own.ranker
	if storewire.IsMark(stored.Value) {
		ranker.invalidCount++
		return nil
	}
	document, err := r.decodeOwnDocument(stored.Value, namedVector)
	if err != nil {
		return newOwnDocumentError(err)
	}
	if r.hasRanking(vectorRanking) && len(document.Vector) == 0 {
		ranker.missingVectorCount++
	}
	if ranker.isMatch(document) {
		r.scoreOwnDocument(storewire.DocumentRow{ID: id, OwnerID: r.documents.ownerID}, stored, document)
	}
	return nil
}

func (r *Read) estimateOwnWork(value []byte) int {
	if storewire.IsMark(value) {
		return ownDocumentWorkBytes
	}
	attributes, content := storewire.SplitDocument(value)
	work := ownDocumentWorkBytes + len(attributes)*attributeWorkFactor
	if r.hasRanking(keywordRanking) {
		work += (len(content) - len(attributes)) * textWorkFactor
	}
	return work
}

// scoreOwnDocument adds a matching document to the rankings in which it is among the best so far.
func (r *Read) scoreOwnDocument(row storewire.DocumentRow, stored storewire.Row, document *genpinv1.StoredDocument) {
	ranker := r.documents.own.ranker
	k := int(r.documentQuery.K)
	candidate := rankedDocument{isOwn: true}
	offer := func(best *bestDocuments, score float32) {
		if !best.canAdmit(score, k) {
			return
		}
		if candidate.entry.Body == nil {
			candidate.entry = r.buildEntry(row, stored)
		}
		candidate.score = score
		best.addCandidate(candidate, k)
	}
	for index, scorer := range ranker.vectorScorers {
		if scorer == nil || len(document.Vector) == 0 {
			continue
		}
		if score, err := scorer.ComputeScore(document.Vector); err != nil {
			ranker.byVector[index] = bestDocuments{err: newOwnDocumentError(err)}
		} else {
			offer(&ranker.byVector[index], score)
		}
	}
	if ranker.keywordScorer != nil {
		if score := ranker.keywordScorer.ComputeScore(getBytes(document.Text)); score > 0 {
			offer(&ranker.byKeywords, score)
		}
	}
}

// decodeOwnDocument returns the document with the searched vector, or without any if it has no usable one.
func (r *Read) decodeOwnDocument(value, namedVector []byte) (*genpinv1.StoredDocument, error) {
	if !r.hasRanking(vectorRanking) || r.documentQuery.VectorName != "" {
		_, value = storewire.SplitDocument(value)
	}
	document := &genpinv1.StoredDocument{}
	if err := document.UnmarshalVTUnsafe(value); err != nil || namedVector == nil || storewire.IsMark(namedVector) {
		return document, err
	}
	stored := &genpinv1.StoredVector{}
	err := stored.UnmarshalVTUnsafe(namedVector)
	if digest := sha256.Sum256(getBytes(document.Text)); bytes.Equal(digest[:], stored.TextSha256) {
		document.Vector = stored.Vector
	}
	return document, err
}

// rankOwnDocuments replaces the shared hits by the best k of those and the owner's documents.
func (r *Read) rankOwnDocuments() *apierror.Error {
	d := &r.documents
	if !d.own.scans[documentScan].isFinished() {
		return apierror.New(apierror.Internal, "the read has ended before the scan of its own documents")
	}
	if err := r.drainUnranked(); err != nil {
		return err
	}
	var rankings [rankingCount][]rankedDocument
	if ranker := d.own.ranker; ranker != nil {
		best := [rankingCount]bestDocuments{keywordRanking: ranker.byKeywords}
		if r.hasRanking(vectorRanking) {
			options, err := vector.NewOptions(r.schema.FindVector(r.documentQuery.VectorName))
			if err != nil {
				return newOwnDocumentError(err)
			}
			best[vectorRanking] = ranker.byVector[slices.Index(ownMetrics[:], options.Metric)]
		}
		for ranking := range best {
			if best[ranking].err != nil {
				return best[ranking].err
			}
			rankings[ranking] = best[ranking].candidates
		}
		d.invalidCount += ranker.invalidCount
		d.missingVectorCount += ranker.missingVectorCount
	}
	if err := r.combineRankings(rankings); err != nil {
		return err
	}
	d.own = nil
	d.bodyBytes = 0
	for index := range d.entries {
		d.bodyBytes += d.entries[index].GetBodySize()
	}
	return nil
}
