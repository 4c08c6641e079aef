package cluster

import (
	"fmt"
	"slices"
)

// Capability is an optional part of the store protocol. Package storekit says what each requires of an adapter.
type Capability string

// The capabilities. The built-in engines have all of them.
const (
	CapabilityInvalidItems           Capability = "invalid_items"
	CapabilityDocumentsWithoutVector Capability = "documents_without_vector"
	CapabilityDocumentProperties     Capability = "document_properties"
	CapabilityNamedVectors           Capability = "named_vectors"
	CapabilityOwnDocuments           Capability = "own_documents"
	// CapabilityApproximateSearch is not available to adapters: every replica must rank with the same code.
	CapabilityApproximateSearch Capability = "approximate_search"
)

// Capabilities lists every capability.
var Capabilities = []Capability{
	CapabilityInvalidItems, CapabilityDocumentsWithoutVector, CapabilityDocumentProperties,
	CapabilityNamedVectors, CapabilityOwnDocuments, CapabilityApproximateSearch,
}

func validateMissingCapabilities(kind StoreKind, missing []Capability) error {
	if kind != StoreDocument && len(missing) > 0 {
		return fmt.Errorf("stores.%s.missing_capabilities must be empty, because every %[1]s store can hold any value", kind)
	}
	for _, capability := range missing {
		if !slices.Contains(Capabilities, capability) {
			return fmt.Errorf("stores.%s.missing_capabilities has %q, expected any of %q", kind, capability, Capabilities)
		}
	}
	return nil
}
