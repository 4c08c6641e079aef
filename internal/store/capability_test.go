package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bilmora/genpin/internal/cluster"
	"github.com/bilmora/genpin/storekit"
)

// searchingBackend is a document adapter that lists no capability.
type searchingBackend struct {
	storekit.Backend
	storekit.Searcher
}

func TestDocumentAdapterNeedsItsMissingCapabilitiesInTheClusterFile(t *testing.T) {
	for count := range cluster.Capabilities {
		err := checkDocumentBackend(searchingBackend{}, cluster.Capabilities[:count])
		require.ErrorContains(t, err, "stores.document.missing_capabilities: [invalid_items, documents_without_vector")
	}
	require.NoError(t, checkDocumentBackend(searchingBackend{}, cluster.Capabilities))
}
