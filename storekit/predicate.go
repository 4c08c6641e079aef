package storekit

import (
	"fmt"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/internal/predicate"
)

// CompilePredicate returns a function that reports whether a document matches the filters and the predicate of query.
// The function is safe for concurrent use. An error wraps ErrInvalidQuery.
func CompilePredicate(query *genpinv1.SearchQuery) (func(*genpinv1.StoredDocument) bool, error) {
	isMatch, err := predicate.CompileSearch(query)
	if err != nil {
		return nil, fmt.Errorf("%w: %s", ErrInvalidQuery, err.Message)
	}
	return isMatch, nil
}
