package read

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/apierror"
	"github.com/bilmora/genpin/internal/limits"
	"github.com/bilmora/genpin/internal/predicate"
	"github.com/bilmora/genpin/internal/schema"
	"github.com/bilmora/genpin/internal/storewire"
	"github.com/bilmora/genpin/internal/walk"
	"github.com/bilmora/genpin/internal/wire"
	"github.com/bilmora/genpin/internal/wire/fieldnumber"
)

const documentPredicateField = "documents.predicate"

// errPredicateIgnored is the error of a search whose replica has not applied the predicate.
var errPredicateIgnored = apierror.New(apierror.CapabilityMissing,
	"%s needs the capability document_properties, which a replica of the document store lacks: it is an adapter, or is not upgraded yet",
	documentPredicateField).With(apierror.KeyStore, "document").With(apierror.KeyField, documentPredicateField)

// checkWalkSize refuses an encoded WalkQuery whose filters are too large to decode.
func (r *request) checkWalkSize(encoded []byte) *apierror.Error {
	index := len(r.walkQuery.Filters)
	for fields := (wire.Reader{Rest: encoded}); fields.Next(); {
		if fields.Number != fieldnumber.WalkQueryFilters {
			continue
		}
		if err := walk.CheckFilterSize(&r.predicateSizes, index, fields.Bytes); err != nil {
			return err.WithFieldPrefix("walk.")
		}
		index++
	}
	return nil
}

// checkDocumentSize refuses an encoded DocumentQuery whose predicate is too large to decode.
func (r *request) checkDocumentSize(encoded []byte) *apierror.Error {
	for fields := (wire.Reader{Rest: encoded}); fields.Next(); {
		if fields.Number != fieldnumber.DocumentQueryPredicate {
			continue
		}
		if err := r.predicateSizes.CheckEncoded(documentPredicateField, fields.Bytes); err != nil {
			return err
		}
	}
	return nil
}

// checkDocumentPredicate checks documents.predicate, and adds the collectors that it needs.
func (r *request) checkDocumentPredicate() (err *apierror.Error) {
	source := r.documentQuery.Predicate
	if source == nil {
		return nil
	}
	if _, err := predicate.Compile(documentPredicateField, source, predicate.InDocumentQuery); err != nil {
		return err
	}
	predicate.VisitComparisons(source, func(comparison *genpinv1.Predicate) {
		if comparison.FromWalk != nil {
			err = cmp.Or(err, r.checkWalkProperty(comparison.FromWalk))
			r.addCollector(comparison.FromWalk, walk.NoFilterIndex)
		}
	})
	if err != nil {
		return err.WithFieldPrefix(documentPredicateField + ".")
	}
	if len(r.collectors) > limits.MaxFilters {
		return apierror.NewLimitExceeded("documents", len(r.collectors), limits.MaxFilters, "distinct uses of from_walk")
	}
	return nil
}

// checkPredicateLabels refuses a label of documents.predicate that the schema does not declare.
func (r *request) checkPredicateLabels(index *schema.Index) (err *apierror.Error) {
	predicate.VisitComparisons(r.documentQuery.Predicate, func(comparison *genpinv1.Predicate) {
		if comparison.Label != "" {
			err = cmp.Or(err, index.CheckLabel(documentPredicateField+".label", comparison.Label))
		}
	})
	return err
}

// countPredicateBytes returns the size of the operands of documents.predicate as the stores compile them, each with
// the name of its label. It counts those from the walk only if walker, which must then have ended, is not nil.
func (r *request) countPredicateBytes(walker *walk.Walker) (byteCount int) {
	predicate.VisitComparisons(r.documentQuery.Predicate, func(comparison *genpinv1.Predicate) {
		overheadBytes := len(comparison.Label) + 1
		for _, value := range comparison.Values {
			byteCount += overheadBytes + len(value)
		}
		if comparison.FromWalk != nil && walker != nil {
			collected := walker.GetCollected(r.findCollector(comparison.FromWalk))
			byteCount += collected.GetCount()*overheadBytes + collected.GetByteCount()
		}
	})
	return byteCount
}

// appendPredicate appends SearchQuery.predicate, with the values that its comparisons take from the walk.
func (r *Read) appendPredicate(search []byte) []byte {
	if r.documentQuery.Predicate == nil {
		return search
	}
	return wire.AppendMessage(search, storewire.SearchPredicate, r.resolvePredicate(r.documentQuery.Predicate))
}

// resolvePredicate returns source with the values of the walk. It leaves source unchanged, because a later attempt can
// have another walk, and shares the parts that need no values.
func (r *Read) resolvePredicate(source *genpinv1.Predicate) *genpinv1.Predicate {
	if source.FromWalk != nil {
		resolved := proto.CloneOf(source)
		for value := range r.getWalker(r.getCollectingPart()).GetCollected(r.findCollector(source.FromWalk)).All() {
			resolved.Values = append(resolved.Values, string(value))
		}
		return resolved
	}
	if source.Property != "" || source.Label != "" {
		return source
	}
	resolveOperands := func(operands []*genpinv1.Predicate) []*genpinv1.Predicate {
		operands = slices.Clone(operands)
		for index, operand := range operands {
			operands[index] = r.resolvePredicate(operand)
		}
		return operands
	}
	return &genpinv1.Predicate{AllOf: resolveOperands(source.AllOf), AnyOf: resolveOperands(source.AnyOf), NoneOf: resolveOperands(source.NoneOf)}
}

func (r *request) hasPredicates() bool {
	return r.walkFilters != nil || r.documentQuery.Predicate != nil
}
