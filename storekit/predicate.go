package storekit

import (
	"fmt"

	vtstructpb "github.com/planetscale/vtprotobuf/types/known/structpb"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/predicate"
)

// CompilePredicate returns a function that reports whether a document matches the predicate of query, if that has one.
// The function is safe for concurrent use. An error wraps ErrInvalidQuery.
func CompilePredicate(query *genpinv1.SearchQuery) (func(*genpinv1.StoredDocument) bool, error) {
	if query.Predicate == nil {
		return func(*genpinv1.StoredDocument) bool { return true }, nil
	}
	program, err := predicate.Compile("predicate", query.Predicate, predicate.InSearchQuery)
	if err != nil {
		return nil, fmt.Errorf("%w: %s", ErrInvalidQuery, err.Message)
	}
	return func(document *genpinv1.StoredDocument) bool {
		properties, _ := (*vtstructpb.Struct)(document.Properties).MarshalVT() // It cannot fail for this message.
		return program.MatchDocument(document.Labels, properties)
	}, nil
}
