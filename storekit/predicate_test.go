package storekit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	genpinv1 "github.com/bilmora/genpin/api/genpin/v1"
	"github.com/bilmora/genpin/client"
	"github.com/bilmora/genpin/storekit"
	"google.golang.org/protobuf/types/known/structpb"
)

func TestCompilePredicateAppliesFiltersAndPredicate(t *testing.T) {
	isMatch, err := storekit.CompilePredicate(&genpinv1.SearchQuery{
		Filters:   []*genpinv1.LabelSet{{Labels: []string{"model=Aurora"}}},
		Predicate: client.AnyOf(client.Equal("language", "de"), client.Equal("language", "fr")),
	})
	require.NoError(t, err)
	newDocument := func(label, language string) *genpinv1.StoredDocument {
		properties := &structpb.Struct{Fields: map[string]*structpb.Value{"language": structpb.NewStringValue(language)}}
		return &genpinv1.StoredDocument{Labels: []string{label}, Properties: properties}
	}
	assert.True(t, isMatch(newDocument("model=Aurora", "fr")))
	assert.False(t, isMatch(newDocument("model=Aurora", "en")))
	assert.False(t, isMatch(newDocument("model=Cirrus", "fr")))

	_, err = storekit.CompilePredicate(&genpinv1.SearchQuery{Predicate: &genpinv1.Predicate{}})
	assert.ErrorIs(t, err, storekit.ErrInvalidQuery)
}
